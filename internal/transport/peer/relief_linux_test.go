package peer

import (
	"bufio"
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// twoStrands returns a braid to b, and the means to cut each strand. Only the silence of both can end its link.
func twoStrands(t *testing.T) (out *braid, b *node, strands [2]*cuttable) {
	var w network
	var listener cuttable
	a, b := w.start(t, 1), w.start(t, 2, listener.install)
	a.muteFor = time.Hour
	k, err := a.outboundTo(2).open()
	require.NoError(t, err)
	second, err := a.dial(t.Context(), 2, strandPath, k.id, patience, timeout.Stuck)
	require.NoError(t, err)
	t.Cleanup(func() { abort(second.Conn) })

	out = a.newBraid(k, k.end)
	t.Cleanup(out.stop)
	for out.add(second, k.end); !out.braided; {
		out.strands[0].distantAndLossy.Store(true)
		require.NoError(t, out.prepare())
	}
	sendOn(t, out, 0, 1)
	require.Equal(t, numbered(0), await(t, b.packets))

	listener.mu.Lock()
	defer listener.mu.Unlock()
	// A slow dial makes more connections than it keeps.
	for _, accepted := range listener.sockets[1:] {
		for i, s := range out.strands {
			if accepted.(net.Conn).RemoteAddr().String() == s.socket.LocalAddr().String() {
				strands[i] = &cuttable{sockets: []syscall.Conn{accepted}}
			}
		}
	}
	return out, b, strands
}

func sendOn(t *testing.T, out *braid, from, to int) {
	require.NoError(t, writeBuffered(out, func(w *bufio.Writer) {
		for i := from; i < to; i++ {
			writeFrame(w, numbered(i))
		}
	}))
}

func TestASilentStrandCostsItsLinkNoPacket(t *testing.T) {
	t.Parallel()
	out, b, strands := twoStrands(t)
	receive := func(from, to int) {
		for i := from; i < to; i++ {
			require.Equal(t, numbered(i), await(t, b.packets))
		}
	}
	first := func() tcpState {
		require.NoError(t, context.Cause(out.link.ctx))
		state, _ := readTCPState(out.strands[0].socket)
		return state
	}
	strands[0].setCut(t, true)
	sendOn(t, out, 1, 4)
	receive(1, 4)
	for first().sinceAck < 2*timeout.Silence {
		time.Sleep(time.Millisecond)
	}

	// What it then delivers has come before.
	strands[0].setCut(t, false)
	for end := time.Now().Add(patience); first().pending; time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(end), "the strand stays silent")
	}
	sendOn(t, out, 4, 8)
	receive(4, 8)
}

func TestALinkEndsOnceAllItsStrandsAreSilent(t *testing.T) {
	t.Parallel()
	out, _, strands := twoStrands(t)
	strands[0].setCut(t, true)
	strands[1].setCut(t, true)
	_, err := out.Write(appendFrameHeader(nil, 0, 0))
	require.NoError(t, err)
	await(t, out.link.ctx.Done())
	_, silent := errors.AsType[silence](context.Cause(out.link.ctx))
	require.True(t, silent)
}

func TestAWeaveTakesARepeatedChunkOnce(t *testing.T) {
	w := newWeave(t.Context(), linkGirth)
	last := ^uint32(0)
	w.next = last
	for _, number := range []uint32{0, 0, last} {
		require.NoError(t, w.add(number, []byte{byte(number)}))
	}
	for _, number := range []uint32{last, 0} {
		chunk, err := w.take()
		require.NoError(t, err)
		require.Equal(t, []byte{byte(number)}, chunk)
		require.NoError(t, w.add(last, chunk))
	}
	require.Empty(t, w.early)
	require.Zero(t, w.size)
}
