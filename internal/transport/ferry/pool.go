package ferry

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// idleTime is how long a connection waits for another copy. A receiver has only so many places for them.
const idleTime = 2 * time.Second

// Sender sends one node's copies.
type Sender struct {
	Dial func(context.Context, cluster.NodeID) (net.Conn, error)

	mu   sync.Mutex
	idle []*idleConn
}

type idleConn struct {
	net.Conn
	to cluster.NodeID
}

// reuse returns the connection that was used last, whose TCP window is the widest, or nil.
func (s *Sender) reuse(to cluster.NodeID) net.Conn {
	return s.take(func(c *idleConn) bool { return c.to == to })
}

func (s *Sender) take(fits func(*idleConn) bool) net.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, c := range slices.Backward(s.idle) {
		if fits(c) {
			s.idle = slices.Delete(s.idle, i, i+1)
			return c.Conn
		}
	}
	return nil
}

func (s *Sender) keep(to cluster.NodeID, conn net.Conn) {
	kept := &idleConn{conn, to}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, kept)
	time.AfterFunc(idleTime, func() {
		if s.take(func(c *idleConn) bool { return c == kept }) != nil {
			conn.Close()
		}
	})
}
