package handshake

import (
	"container/list"
	"net"
	"sync/atomic"
	"time"
)

// conn is a socket, and its places in the limiter.
type conn struct {
	net.Conn
	limiter *Limiter
	turn    chan bool // whether the handshake may go on
	left    atomic.Bool
	gone    chan struct{} // closed when it leaves
	read    int           // bytes, until then

	// Under the limiter's lock.
	source         *source
	progress       time.Time // of its arrival, or of its turn
	place, waiting *list.Element
}

func (l *Limiter) newConn(socket net.Conn) *conn {
	return &conn{Conn: socket, limiter: l, turn: make(chan bool, 1), gone: make(chan struct{})}
}

// Read stops at MaxBytes, since HTTP/2 answers pings and settings before anyone
// sees a request. It then waits, as a good token may be among what it has read.
func (c *conn) Read(p []byte) (int, error) {
	limit := c.limiter.config.MaxBytes
	if limit == 0 || c.left.Load() {
		return c.Conn.Read(p)
	}
	if c.read < limit {
		n, err := c.Conn.Read(p[:min(len(p), limit-c.read)])
		c.read += n
		return n, err
	}
	select {
	case <-c.gone:
	case <-time.After(maxWait):
		c.limiter.drop(c)
	}
	return c.Conn.Read(p)
}

func (c *conn) Close() error {
	c.leave()
	return c.Conn.Close()
}

// NetConn returns the socket, as that of tls.Conn does.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) leave() {
	if !c.left.Load() {
		c.limiter.mu.Lock()
		defer c.limiter.mu.Unlock()
		c.limiter.remove(c)
	}
}
