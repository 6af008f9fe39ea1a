package load

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// The generator's clients take turns to shake hands. After an outage thousands want a TLS handshake at once, on a
// few cores. Begun together, they would all be too slow, be given up, and be begun again. Real devices have a processor each.
const (
	// turnsPerCore keeps a core busy with handshakes over a round trip of 100 ms.
	turnsPerCore = 128
	// longestTurn keeps dials to a silent node from holding up the others.
	longestTurn = 500 * time.Millisecond
)

// turns holds a token for each dial that is under way.
type turns chan struct{}

func newTurns() turns { return make(turns, turnsPerCore*runtime.GOMAXPROCS(0)) }

type dialer = func(ctx context.Context, addr string) (net.Conn, error)

// before returns a dialer that waits for its turn, and then calls connect, or dials plainly if that is nil.
func (ts turns) before(connect dialer) dialer {
	if connect == nil {
		connect = func(ctx context.Context, addr string) (net.Conn, error) {
			return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
		}
	}
	return func(ctx context.Context, addr string) (net.Conn, error) { return ts.dial(ctx, connect, addr) }
}

// dial takes a turn. The library calls a dial off, and so gives up its place, once it has no need of it.
func (ts turns) dial(ctx context.Context, connect dialer, addr string) (net.Conn, error) {
	select {
	case ts <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	end := sync.OnceFunc(func() { <-ts })
	time.AfterFunc(longestTurn, end)
	conn, err := connect(ctx, addr)
	if err != nil {
		end()
		return nil, err
	}
	return &turnConn{Conn: conn, end: end}, nil
}

// turnConn ends its turn with its second write, by which a TLS client has done its arithmetic.
type turnConn struct {
	net.Conn
	writes atomic.Int64
	end    func()
}

func (c *turnConn) Write(p []byte) (int, error) {
	if c.writes.Add(1) == 2 {
		c.end()
	}
	return c.Conn.Write(p)
}

func (c *turnConn) Close() error {
	c.end()
	return c.Conn.Close()
}
