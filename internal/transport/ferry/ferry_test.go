package ferry

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// rig joins a sender to a receiver by pipes.
type rig struct {
	Sender
	receiver atomic.Pointer[Receiver]
	dials    atomic.Int64
	// A new connection breaks after up to lasts bytes from the sender, if that is set. While cut is, nothing gets through.
	lasts atomic.Int64
	cut   atomic.Bool
	// carried counts the sender's bytes.
	carried atomic.Int64
}

type faultyConn struct {
	net.Conn
	rig  *rig
	left int64
}

func (c *faultyConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p[:min(int64(len(p)), c.left)])
	c.rig.carried.Add(int64(n))
	if c.left -= int64(n); c.left == 0 {
		c.Close()
		return n, net.ErrClosed
	}
	return n, err
}

func (c *faultyConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.rig.cut.Load() {
			return n, err
		}
	}
}

func onRig(t *testing.T, take func(io.Reader) bool, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := new(rig)
		r.restart(take)
		var served sync.WaitGroup
		defer served.Wait()
		r.Dial = func(context.Context, cluster.NodeID) (net.Conn, error) {
			if r.dials.Add(1); r.cut.Load() {
				return nil, errors.New("no route")
			}
			here, there := net.Pipe()
			served.Go(func() { r.receiver.Load().Serve(t.Context(), 1, there) })
			conn := &faultyConn{Conn: here, rig: r, left: 1 << 60}
			if lasts := r.lasts.Load(); lasts > 0 {
				conn.left = 1 + rand.Int64N(lasts)
			}
			return conn, nil
		}
		test(t, r)
	})
}

func (r *rig) restart(take func(io.Reader) bool) {
	r.receiver.Store(&Receiver{Take: func(_ cluster.NodeID, from io.Reader) bool { return take(from) }})
}

// send calls midway when half is written.
func (r *rig) send(t *testing.T, content []byte, midway func(*Copy)) error {
	c := r.Send(t.Context(), 2)
	defer c.Close()
	_, first := c.Write(content[:len(content)/2])
	if midway != nil {
		synctest.Wait()
		midway(c)
	}
	_, second := c.Write(content[len(content)/2:])
	return errors.Join(first, second, c.End(), c.Verdict())
}

func random(size int) []byte {
	content := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func takesOnly(content []byte) func(io.Reader) bool {
	return func(r io.Reader) bool {
		got, err := io.ReadAll(r)
		return err == nil && bytes.Equal(got, content)
	}
}

func TestCopiesShareAConnectionWhateverTheirVerdicts(t *testing.T) {
	startsWithOne := func(r io.Reader) bool {
		var first [1]byte
		if r.Read(first[:]); first[0] == 1 {
			io.Copy(io.Discard, r)
		}
		return first[0] == 1
	}
	onRig(t, startsWithOne, func(t *testing.T, r *rig) {
		for i := range 50 {
			require.NoError(t, r.send(t, bytes.Repeat([]byte{1}, 1+i*9000), nil))
			require.ErrorIs(t, r.send(t, make([]byte, 1+i*9000), nil), ErrRefused)
		}
		require.EqualValues(t, 1, r.dials.Load())
	})
}

func TestACopyOutlivesBreaksAtAnyByte(t *testing.T) {
	content := random(3 * window)
	onRig(t, takesOnly(content), func(t *testing.T, r *rig) {
		r.lasts.Store(8 * pieceSize)
		require.NoError(t, r.send(t, content, nil))
		require.Greater(t, r.dials.Load(), int64(50))
	})
}

func TestACutCostsNoMoreThanAWindow(t *testing.T) {
	content := random(6 * window)
	onRig(t, takesOnly(content), func(t *testing.T, r *rig) {
		var stalls []bool
		require.NoError(t, r.send(t, content, func(c *Copy) {
			c.Stalled = func(stalled bool) error {
				stalls = append(stalls, stalled)
				return nil
			}
			r.cut.Store(true)
			time.AfterFunc(time.Minute, func() { r.cut.Store(false) })
		}))
		require.Equal(t, []bool{true, false}, stalls)
		require.Less(t, r.carried.Load(), int64(len(content)+window+4*pieceSize))
	})
}

func TestARestartedReceiverRefusesTheRest(t *testing.T) {
	content := random(4 * window)
	onRig(t, takesOnly(content), func(t *testing.T, r *rig) {
		require.ErrorIs(t, r.send(t, content, func(*Copy) {
			r.cut.Store(true)
			r.restart(func(io.Reader) bool { return true })
			time.AfterFunc(2*silence, func() { r.cut.Store(false) })
		}), ErrRefused)
	})
}

func TestALostVerdictIsToldAgain(t *testing.T) {
	var takes atomic.Int64
	slowly := func(r io.Reader) bool {
		io.Copy(io.Discard, r)
		time.Sleep(time.Minute)
		return takes.Add(1) == 1
	}
	onRig(t, slowly, func(t *testing.T, r *rig) {
		time.AfterFunc(time.Minute-time.Second, func() { r.cut.Store(true) })
		time.AfterFunc(time.Minute+2*silence, func() { r.cut.Store(false) })
		require.NoError(t, r.send(t, random(4*pieceSize), nil))
	})
}

func TestACopyThatCannotBeginFailsAtOnce(t *testing.T) {
	onRig(t, nil, func(t *testing.T, r *rig) {
		r.cut.Store(true)
		require.ErrorContains(t, r.send(t, random(10), nil), "no route")
	})
}
