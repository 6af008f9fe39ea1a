package handshake

import (
	"crypto/tls"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type socket struct {
	net.Conn
	address string
	closed  bool
}

func (s *socket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.address)} }

func (s *socket) Read(p []byte) (int, error) {
	if s.closed {
		return 0, net.ErrClosed
	}
	return len(p), nil
}

func (s *socket) Close() error {
	s.closed = true
	return nil
}

type visitor struct {
	*socket
	secure net.Conn
	inside *conn
}

// newLimiter returns a limiter whose turns the test gives, and the way into it.
// Visitors come a tenth of the grace apart, and all in the past.
func newLimiter(size int) (*Limiter, func(address string) visitor) {
	l, now := &Limiter{config: Config{Size: size}, sources: map[netip.Prefix]*source{}}, time.Now().Add(-time.Hour)
	return l, func(address string) visitor {
		s := &socket{address: address}
		c := l.newConn(s)
		now = now.Add(grace / 10)
		if loser := l.enter(c, now); loser != nil {
			l.drop(loser)
		}
		return visitor{s, tls.Server(c, nil), c}
	}
}

func TestAFloodDropsOnlyItsOwn(t *testing.T) {
	l, come := newLimiter(4)
	slow, released := come("10.0.0.1"), come("2001:db8::1")
	Release(released.secure)
	var flood []visitor
	for i := range 50 {
		flood = append(flood, come("2001:db8::"+string(rune('1'+i%9))))
	}
	late := come("10.0.0.2")
	require.False(t, slow.closed || released.closed || late.closed)
	for i, v := range flood {
		// Three fit. Each gave way after its grace, and the stalest at last to the latecomer.
		require.Equal(t, i != 41 && i != 42, v.closed, i)
	}

	for _, v := range append(flood, slow, late, released) {
		require.NoError(t, v.inside.Close())
	}
	require.Zero(t, l.size+len(l.sources)+len(l.crowded))
}

func TestAmongEqualsTheStalestGoes(t *testing.T) {
	l, come := newLimiter(2)
	a, b := come("10.0.0.1"), come("10.0.0.2")
	l.queue(a.inside)
	l.giveTurn()
	come("10.0.0.3")
	require.False(t, a.closed)
	require.True(t, b.closed)
}

func TestAddressesTakeTurns(t *testing.T) {
	l, come := newLimiter(100)
	var flood []visitor
	for i := range 10 {
		flood = append(flood, come("10.0.0.9"))
		l.queue(flood[i].inside)
	}
	scanner := come("10.0.0.1")
	l.queue(scanner.inside)
	for _, next := range []visitor{flood[9], scanner, flood[8], flood[7]} {
		require.True(t, l.giveTurn())
		require.Len(t, next.inside.turn, 1)
		require.True(t, <-next.inside.turn)
	}

	for _, v := range flood[:7] {
		require.NoError(t, v.inside.Close())
		require.False(t, <-v.inside.turn)
	}
	require.False(t, l.giveTurn())
}

func TestOnlyTheAdmittedAreReadBeyondMaxBytes(t *testing.T) {
	for _, admit := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			l, come := newLimiter(1)
			l.config.MaxBytes = 10
			v := come("10.0.0.1")
			var read atomic.Int64
			go func() {
				for read.Load() < 100 && !v.closed {
					n, _ := v.inside.Read(make([]byte, 4))
					read.Add(int64(n))
				}
			}()
			synctest.Wait()
			require.EqualValues(t, 10, read.Load())
			if admit {
				Release(v.secure)
			} else {
				time.Sleep(maxWait)
			}
			synctest.Wait()
			require.Equal(t, admit, read.Load() > 10)
			require.Equal(t, admit, !v.closed)
		})
	}
}
