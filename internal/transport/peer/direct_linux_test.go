package peer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// sending reports whether Send would write to the node's socket itself, and how many bytes wait in that socket's overflow.
func (n *node) sending(to cluster.NodeID) (directly bool, overflow int) {
	o := n.outboundTo(to)
	o.mu.Lock()
	directly = o.mu.idle != nil
	o.mu.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, k := range n.mu.open {
		if under, ok := socket(k.conn.Conn).(*tcpSocket); ok {
			under.overflow.mu.Lock()
			overflow += len(under.overflow.bytes)
			under.overflow.mu.Unlock()
		}
	}
	return directly, overflow
}

// fill sends packets to a node that takes none, each on an idle link, until one does not fit in the kernel.
func fill(t *testing.T, from *node, to cluster.NodeID) (sent [][]byte) {
	for atOnce := false; ; {
		var overflow int
		eventually(t, func() (directly bool) {
			directly, overflow = from.sending(to)
			return directly || overflow > 0
		})
		if overflow > 0 {
			require.True(t, atOnce, "Send left every packet to the link's goroutine")
			return sent
		}
		packet, before := bytes.Repeat([]byte{byte(len(sent))}, 300<<10), from.Stats().PacketsSent
		sent = append(sent, packet)
		from.Send(to, bytes.Clone(packet))
		atOnce = atOnce || from.Stats().PacketsSent > before
	}
}

func TestSendWritesAtOnceAndLeavesWhatDoesNotFit(t *testing.T) {
	for _, options := range [][]func(*node){{lending}, {lending, withTLS}} {
		var w network
		a, b := w.start(t, 1, options...), w.start(t, 2, options...)
		connect(t, a, b)
		for _, followers := range []int{0, 3} {
			sent := fill(t, a, 2)
			for i := range followers {
				sent = append(sent, []byte{byte(i)})
				a.Send(2, []byte{byte(i)})
			}
			for i, packet := range sent {
				require.True(t, bytes.Equal(packet, await(t, b.packets)), "packet %d", i)
			}
		}
		require.EqualValues(t, 1, a.Stats().Connects)
	}
}

func TestHalfAPacketEndsWithItsLink(t *testing.T) {
	var w network
	a, b := w.start(t, 1, lending), w.start(t, 2, lending)
	connect(t, a, b)
	fill(t, a, 2)
	b.stop()
	await(t, a.gone)
	b = w.start(t, 2, lending)
	connect(t, a, b)
	require.Zero(t, b.Stats().BadPackets)
}
