// Package handshake is the handshake limiter. It holds TLS connections that have not
// yet shown who they are, so that strangers can take only so much of a node's memory and CPU.
//
// All that is known of a stranger is its address, so both are shared out by
// address. In a full limiter, the address that has the most connections loses
// one. Handshakes start at a bounded rate, with addresses taking turns.
// Within an address the newest goes first: the oldest is the next to be dropped,
// and its client the most likely to have given up.
package handshake

import (
	"container/heap"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// grace is how long a connection is safe from newcomers of its own address.
	grace = 2 * time.Second
	// Closing a newcomer unread costs a small part of a handshake, and replacing
	// a connection that is being served costs a few times that.
	refusalsPerHandshake = 5
	evictionCost         = 3
)

// Config sets a limiter's bounds.
type Config struct {
	TLS *tls.Config
	// Size bounds the connections that have not been released.
	Size                int
	HandshakesPerSecond int
	// MaxBytes, if set, bounds what is read from a connection before it is released.
	MaxBytes int
	// OnDrop, if set, is told of each connection that the limiter gives up.
	OnDrop func()
}

// Limiter is a listener whose connections are of type *tls.Conn.
type Limiter struct {
	net.Listener
	config Config
	stop   context.CancelFunc
	// wake holds a token while a handshake may be waiting.
	wake  chan struct{}
	drops *rate.Limiter

	mu      sync.Mutex
	size    int
	sources map[netip.Prefix]*source
	crowded byCrowd
	turns   list.List // of the sources that have a handshake waiting
}

// New puts a limiter in front of a listener.
func New(listener net.Listener, config Config) *Limiter {
	config.TLS = config.TLS.Clone()
	// This runs once the client's first message is in, and before anything costly.
	config.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*conn).awaitTurn()
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &Limiter{Listener: listener, config: config, stop: stop, wake: make(chan struct{}, 1), sources: map[netip.Prefix]*source{}}
	refusals := refusalsPerHandshake * config.HandshakesPerSecond
	l.drops = rate.NewLimiter(rate.Limit(refusals), max(evictionCost, refusals/burstsPerSecond))
	go l.giveTurns(ctx)
	return l
}

// Close closes the listener, and no connection.
func (l *Limiter) Close() error {
	l.stop()
	return l.Listener.Close()
}

// Accept returns a connection, which stays in the limiter until Release or Close.
func (l *Limiter) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := l.newConn(socket)
		loser := l.enter(c, time.Now())
		if loser == c {
			l.dropSlowly(c, 1)
			continue
		} else if loser != nil {
			l.dropSlowly(loser, evictionCost)
		}
		return tls.Server(c, l.config.TLS), nil
	}
}

// dropSlowly keeps a flood that redials at once from taking the CPU. What it
// sends meanwhile waits in the kernel.
func (l *Limiter) dropSlowly(c *conn, cost int) {
	l.drop(c)
	time.Sleep(l.drops.ReserveN(time.Now(), cost).Delay())
}

// Release takes a connection out of its limiter for good, if it is in one.
func Release(connection net.Conn) {
	if secure, ok := connection.(*tls.Conn); ok {
		if c, ok := secure.NetConn().(*conn); ok {
			c.leave()
		}
	}
}

// enter tries to add c. If the limiter is full, it returns the connection to drop, which may be c.
func (l *Limiter) enter(c *conn, now time.Time) (loser *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	prefix := prefixOf(c.RemoteAddr())
	if l.size >= l.config.Size {
		loser = l.crowded[0].stalest()
		if loser.source.prefix == prefix && now.Sub(loser.progress) < grace {
			c.left.Store(true)
			return c
		}
		l.remove(loser)
	}
	s, known := l.sources[prefix]
	if !known {
		s = &source{prefix: prefix}
		l.sources[prefix] = s
	}
	l.size++
	c.source, c.progress, c.place = s, now, s.conns.PushBack(c)
	if known {
		heap.Fix(&l.crowded, s.rank)
	} else {
		heap.Push(&l.crowded, s)
	}
	return loser
}

// remove needs the lock.
func (l *Limiter) remove(c *conn) {
	if c.left.Swap(true) {
		return
	}
	close(c.gone)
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

func (l *Limiter) drop(c *conn) {
	c.Close()
	if l.config.OnDrop != nil {
		l.config.OnDrop()
	}
}
