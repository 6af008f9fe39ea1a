package peer

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// lending takes the machine's speed out of the matter.
func lending(n *node) {
	n.server.Listener = Listener{n.server.Listener}
	n.busyGap, n.quietGap = time.Hour, time.Hour
}

func (n *node) isLent() bool {
	n.loans.mu.Lock()
	defer n.loans.mu.Unlock()
	return len(n.loans.all) > 0
}

func lend(t *testing.T, from, to *node) {
	connect(t, from, to)
	to.Borrow(true)
	eventually(t, func() bool {
		// The link may have been lent already, just after the first packet.
		from.Send(to.config.Self, []byte("hello"))
		to.take(1)
		time.Sleep(time.Millisecond)
		return to.isLent()
	})
}

// take returns the next packets, whichever way they come.
func (n *node) take(count int) (packets [][]byte) {
	for began := time.Now(); len(packets) < count && time.Since(began) < patience; {
		select {
		case packet := <-n.packets:
			packets = append(packets, packet)
		case <-time.After(100 * time.Microsecond):
			n.Collect(worthWaking, func(_ cluster.NodeID, packet []byte) { packets = append(packets, packet) })
		}
	}
	return packets
}

func TestLentLinkKeepsPacketsWholeAndInOrder(t *testing.T) {
	for _, options := range [][]func(*node){{lending}, {lending, withTLS}} {
		var w network
		a, b := w.start(t, 1, options...), w.start(t, 2, options...)
		for _, way := range [][2]*node{{a, b}, {b, a}} {
			from, to := way[0], way[1]
			lend(t, from, to)
			random := rand.New(rand.NewPCG(1, 2))
			for i := range 100 {
				var sent [][]byte
				for k := range 1 + random.IntN(4) {
					sent = append(sent, bytes.Repeat([]byte{byte(i), byte(k)}, 1+random.IntN(1<<random.IntN(18))))
					from.Send(to.config.Self, bytes.Clone(sent[k]))
				}
				to.Borrow(i%10 != 5)
				require.Equal(t, sent, to.take(len(sent)))
			}
		}
	}
}

func TestLentLinkGoesBack(t *testing.T) {
	for name, cause := range map[string]func(a, b *node){
		"when the borrowing ends": func(_, b *node) { b.Borrow(false) },
		"when much has come":      func(a, _ *node) { a.Send(2, make([]byte, worthWaking)) },
	} {
		t.Run(name, func(t *testing.T) {
			var w network
			a, b := w.start(t, 1), w.start(t, 2, lending)
			lend(t, a, b)
			a.Send(2, []byte("waits"))
			select {
			case <-b.packets:
				require.Fail(t, "a small packet woke a lent link's goroutine")
			case <-time.After(30 * time.Millisecond):
			}
			cause(a, b)
			require.Equal(t, "waits", string(await(t, b.packets)))
		})
	}
}

func TestQuietLinkGoesBack(t *testing.T) {
	var w network
	a, b := w.start(t, 1), w.start(t, 2, lending, func(n *node) { n.quietGap = 0 })
	lend(t, a, b)
	b.Collect(worthWaking, nil)
	require.False(t, b.isLent())
	connect(t, a, b)
}

func TestALinkThatFillsItsShareGoesBack(t *testing.T) {
	var w network
	a, b := w.start(t, 1), w.start(t, 2, lending)
	lend(t, a, b)
	a.Send(2, []byte("fills it"))
	a.Send(2, []byte("is left"))
	var collected []string
	eventually(t, func() bool {
		b.Collect(1, func(_ cluster.NodeID, packet []byte) { collected = append(collected, string(packet)) })
		return len(collected) > 0
	})
	require.Equal(t, []string{"fills it"}, collected)
}

func TestTheBorrowerIsToldOfALoan(t *testing.T) {
	var w network
	var told atomic.Bool
	a, b := w.start(t, 1), w.start(t, 2, lending, func(n *node) { n.config.Lent = func() { told.Store(true) } })
	require.False(t, b.Borrow(true))
	lend(t, a, b)
	eventually(t, told.Load)
	require.True(t, b.Borrow(true))
	require.False(t, b.Borrow(false))
}

func TestDeathOnALentLinkNeedsNoRound(t *testing.T) {
	var w network
	a, b := w.start(t, 1), w.start(t, 2, lending)
	lend(t, a, b)
	a.stop()
	require.EqualValues(t, 1, await(t, b.gone))
}
