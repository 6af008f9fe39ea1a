// Package lobby holds TLS connections that have not yet shown who they are, so
// that strangers can take only so much of a node's memory and CPU.
//
// All that is known of a stranger is its address, so both are shared out by
// address. A full lobby drops the stalest connection of the address that has
// the most. Handshakes start at a bounded rate, with addresses taking turns.
// Within an address the newest goes first: the oldest is the next to be dropped,
// and its client the most likely to have given up.
package lobby

import (
	"container/heap"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
)

// Config sets a lobby's bounds.
type Config struct {
	TLS *tls.Config
	// Size bounds the connections that have not been admitted.
	Size                int
	HandshakesPerSecond int
	// OnDrop, if set, is told of each connection that the lobby gives up.
	OnDrop func()
}

// Lobby is a listener whose connections are of type *tls.Conn.
type Lobby struct {
	net.Listener
	config Config
	stop   context.CancelFunc
	// wake holds a token while a handshake may be waiting.
	wake chan struct{}

	mu      sync.Mutex
	size    int
	sources map[netip.Prefix]*source
	crowded byCrowd
	turns   list.List // of the sources that have a handshake waiting
	clock   uint64    // orders the connections' progress
}

// New puts a lobby in front of a listener.
func New(listener net.Listener, config Config) *Lobby {
	config.TLS = config.TLS.Clone()
	// This runs once the client's first message is in, and before anything costly.
	config.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*conn).awaitTurn()
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &Lobby{Listener: listener, config: config, stop: stop, wake: make(chan struct{}, 1), sources: map[netip.Prefix]*source{}}
	go l.giveTurns(ctx)
	return l
}

// Close closes the listener, and no connection.
func (l *Lobby) Close() error {
	l.stop()
	return l.Listener.Close()
}

// Accept returns a connection, which stays in the lobby until Admit or Close.
func (l *Lobby) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, lobby: l, turn: make(chan bool, 1)}
	if stalest := l.enter(c); stalest != nil {
		l.drop(stalest)
	}
	return tls.Server(c, l.config.TLS), nil
}

// Admit takes a connection out of its lobby for good, if it is in one.
func Admit(connection net.Conn) {
	if secure, ok := connection.(*tls.Conn); ok {
		if c, ok := secure.NetConn().(*conn); ok {
			c.leave()
		}
	}
}

// enter adds c, and returns the connection that must make room for it, if any.
func (l *Lobby) enter(c *conn) (stalest *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.size >= l.config.Size {
		stalest = l.crowded[0].stalest()
		l.remove(stalest)
	}
	prefix := prefixOf(c.RemoteAddr())
	s, known := l.sources[prefix]
	if !known {
		s = &source{prefix: prefix}
		l.sources[prefix] = s
	}
	l.size++
	l.clock++
	c.source, c.progress, c.place = s, l.clock, s.conns.PushBack(c)
	if known {
		heap.Fix(&l.crowded, s.rank)
	} else {
		heap.Push(&l.crowded, s)
	}
	return stalest
}

// remove needs the lock.
func (l *Lobby) remove(c *conn) {
	if c.left.Swap(true) {
		return
	}
	s := c.source
	l.size--
	s.conns.Remove(c.place)
	if c.waiting != nil {
		l.endWait(c, false)
	}
	if s.conns.Len() > 0 {
		heap.Fix(&l.crowded, s.rank)
		return
	}
	heap.Remove(&l.crowded, s.rank)
	delete(l.sources, s.prefix)
}

func (l *Lobby) drop(c *conn) {
	c.Close()
	if l.config.OnDrop != nil {
		l.config.OnDrop()
	}
}

// conn is a socket, and its places in the lobby.
type conn struct {
	net.Conn
	lobby *Lobby
	turn  chan bool // whether the handshake may go on
	left  atomic.Bool

	// Under the lobby's lock.
	source         *source
	progress       uint64
	place, waiting *list.Element
}

func (c *conn) Close() error {
	c.leave()
	return c.Conn.Close()
}

// NetConn returns the socket, as that of tls.Conn does.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) leave() {
	if !c.left.Load() {
		c.lobby.mu.Lock()
		defer c.lobby.mu.Unlock()
		c.lobby.remove(c)
	}
}
