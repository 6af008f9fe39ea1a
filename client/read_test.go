package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// badDownlink does its reads by the given function.
type badDownlink struct {
	net.Conn
	read func(conn net.Conn, p []byte) (int, error)
}

func (c badDownlink) Read(p []byte) (int, error) { return c.read(c.Conn, p) }

func dialOver(t *testing.T, f *fakeCluster, read func(net.Conn, []byte) (int, error)) *Client {
	config := f.complete(Config{})
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := f.connect(ctx, addr)
		return badDownlink{conn, read}, err
	}
	c, err := Dial(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// damagingLength makes the next frame seem half a megabyte longer, once armed. Every pong then seems part of it.
func damagingLength(armed *atomic.Bool) func(net.Conn, []byte) (int, error) {
	return func(conn net.Conn, p []byte) (int, error) {
		n, err := conn.Read(p)
		if n > 2 && armed.Swap(false) {
			p[2] ^= 8
		}
		return n, err
	}
}

func TestADamagedLengthCostsOneConnection(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		var damage atomic.Bool
		c := dialOver(t, f, damagingLength(&damage))
		issue(t.Context(), c, key, "a").applied(t)
		damage.Store(true)
		w := issue(within(t, time.Minute), c, key, "b").applied(t)
		require.Equal(t, 2, w.receipt.Attempts)
		require.Less(t, w.took, 10*time.Second)
	})
}

func TestPagesThatADamagedFrameSwallowsBuyItNoTime(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		var damage atomic.Bool
		c := dialOver(t, f, damagingLength(&damage))
		issue(t.Context(), c, key, largeEvent).applied(t)
		damage.Store(true)
		_, err := c.History(within(t, 10*time.Second), key, "log", 0, 1)
		require.NoError(t, err)
		require.Equal(t, 2, f.count(dials))
	})
}

func TestALargeAnswerGetsThroughASlowLink(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := dialOver(t, f, func(conn net.Conn, p []byte) (int, error) {
			n, err := conn.Read(p[:min(len(p), 200)])
			time.Sleep(time.Duration(n) * 800 * time.Microsecond) // 10 kbit/s
			return n, err
		})
		issue(t.Context(), c, key, largeEvent).applied(t)
		began := time.Now()
		_, err := c.History(within(t, 5*time.Minute), key, "log", 0, 1)
		require.NoError(t, err)
		require.Greater(t, time.Since(began), 20*time.Second)
		require.Equal(t, 1, f.count(dials))
	})
}
