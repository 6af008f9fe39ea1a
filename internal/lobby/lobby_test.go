package lobby

import (
	"crypto/tls"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

// door is a listener on which the test makes every connection.
type door struct {
	net.Listener
	next *socket
}

func (d *door) Accept() (net.Conn, error) { return d.next, nil }

type socket struct {
	net.Conn
	address string
	closed  bool
}

func (s *socket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.address)} }

func (s *socket) Close() error {
	s.closed = true
	return nil
}

type visitor struct {
	*socket
	secure net.Conn
	inside *conn
}

// newLobby returns a lobby whose turns the test gives, and the way into it.
func newLobby(t *testing.T, size int) (*Lobby, func(address string) visitor) {
	d := new(door)
	l := &Lobby{Listener: d, config: Config{Size: size}, sources: map[netip.Prefix]*source{}}
	return l, func(address string) visitor {
		d.next = &socket{address: address}
		secure, err := l.Accept()
		require.NoError(t, err)
		return visitor{d.next, secure, secure.(*tls.Conn).NetConn().(*conn)}
	}
}

func TestAFloodDropsOnlyItsOwn(t *testing.T) {
	l, come := newLobby(t, 4)
	slow, admitted := come("10.0.0.1"), come("2001:db8::1")
	Admit(admitted.secure)
	var flood []visitor
	for i := range 50 {
		flood = append(flood, come("2001:db8::"+string(rune('1'+i%9))))
	}
	late := come("10.0.0.2")
	require.False(t, slow.closed || admitted.closed || late.closed)
	for i, v := range flood {
		require.Equal(t, i < 48, v.closed, i)
	}

	for _, v := range append(flood, slow, late, admitted) {
		require.NoError(t, v.inside.Close())
	}
	require.Zero(t, l.size+len(l.sources)+len(l.crowded))
}

func TestAmongEqualsTheStalestGoes(t *testing.T) {
	l, come := newLobby(t, 2)
	a, b := come("10.0.0.1"), come("10.0.0.2")
	l.queue(a.inside)
	l.giveTurn()
	come("10.0.0.3")
	require.False(t, a.closed)
	require.True(t, b.closed)
}

func TestAddressesTakeTurns(t *testing.T) {
	l, come := newLobby(t, 100)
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
