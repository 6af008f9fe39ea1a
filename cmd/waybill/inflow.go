package main

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	// A large answer is arriving while one connection brings a stride in each of so many parts of the timeout. Refusals and pongs are far less.
	stride, timeoutParts = 8 << 10, 3
	// maxRestarts is how often it may begin again once the time is up. The library asks for a quarter of a page that took too long, down to one record.
	maxRestarts = 5
)

// An inflow watches a verb's connections for large answers. To cut one off helps nobody, as the next run would ask for the same.
type inflow struct{ latest atomic.Pointer[arrival] }

// An arrival is the end of a stride.
type arrival struct {
	on *watchedConn
	at time.Time
}

type watchedConn struct {
	net.Conn
	inflow *inflow
	// received counts the bytes since the last stride.
	received int
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.received += n; c.received >= stride {
		c.received = 0
		c.inflow.latest.Store(&arrival{c, time.Now()})
	}
	return n, err
}

func (f *inflow) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := (&byname.Dialer{Dialer: net.Dialer{KeepAlive: -1}}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &watchedConn{Conn: conn, inflow: f}, nil
}

// withTimeout is context.WithTimeout, but lets an answer that is arriving end.
func (f *inflow) withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		defer cancel(context.DeadlineExceeded)
		carriers := map[*watchedConn]bool{}
		for left := timeout; left > 0 && len(carriers) <= 1+maxRestarts && sleep.For(ctx, left) == nil; {
			latest := f.latest.Load()
			if latest == nil {
				return
			}
			carriers[latest.on], left = true, timeout/timeoutParts-time.Since(latest.at)
		}
	}()
	return timedContext{ctx}, func() { cancel(nil) }
}

// A timedContext says that its time is up as one with a deadline does.
type timedContext struct{ context.Context }

func (c timedContext) Err() error {
	err := c.Context.Err()
	if err != nil && context.Cause(c.Context) == context.DeadlineExceeded {
		return context.DeadlineExceeded
	}
	return err
}
