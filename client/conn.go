package client

import (
	"io"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

const (
	// maxUnsent bounds the bytes that wait for the socket, give or take a lane's worth of frames.
	maxUnsent = 4 << 20
	// maxPooled keeps the buffer of a rare large write out of the pool.
	maxPooled = 256 << 10
)

var sendBuffers = sync.Pool{New: func() any { return new([]byte) }}

// conn is one stream to a node. It implements [session.Conn].
type conn struct {
	driver    *driver
	link      *session.Link
	addr      string
	socket    *countedSocket
	stream    io.ReadWriter // socket, or TLS over it
	early     []byte        // what came in behind the handshake
	roundTrip time.Duration // of the handshake
	condemned bool          // under the client's lock: its read has a deadline

	mu struct {
		sync.Mutex
		unsent   *[]byte // from sendBuffers, or nil
		flushing bool
		// gathered counts the frames in unsent that wait for the timer.
		gathered int
		timer    *time.Timer
		// The most urgent of them may wait so long from then.
		wait, waitsFrom time.Duration
		broken          bool
		// first is the tag of the first frame in unsent.
		first uint64
		turns turns
	}
}

func (c *conn) Close() {
	c.mu.Lock()
	c.mu.broken, c.mu.unsent = true, nil
	c.stopGathering()
	c.mu.Unlock()
	c.socket.Close()
}

func (c *conn) Full() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.unsent != nil && len(*c.mu.unsent) >= maxUnsent
}

// Send sends r within wait, unless the tap drops it.
func (c *conn) Send(r *api.Request, wait time.Duration) {
	if tap := c.driver.config.Tap; tap == nil || tap.Request(tapped{c}, r) {
		c.sendWithin(r, wait)
	}
}

// sendWithin never blocks. With the buffer full it drops r, and a pong will show that.
func (c *conn) sendWithin(r *api.Request, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.broken {
		return
	}
	if c.mu.unsent == nil {
		c.mu.unsent, c.mu.first = sendBuffers.Get().(*[]byte), r.Tag
	}
	if len(*c.mu.unsent) < maxUnsent {
		*c.mu.unsent = api.AppendFrame(*c.mu.unsent, r)
	}
	if !c.mu.flushing && !c.gather(wait) {
		c.startFlush()
	}
}

// startFlush needs the connection's lock.
func (c *conn) startFlush() {
	c.stopGathering()
	c.mu.flushing = true
	c.driver.goroutines.Go(c.flush)
}

// flush writes all the frames that are ready at once, until there are none. An
// idle connection has neither this goroutine nor a send buffer.
func (c *conn) flush() {
	for {
		c.mu.Lock()
		frames := c.mu.unsent
		c.mu.unsent, c.mu.flushing = nil, frames != nil
		if frames != nil {
			c.mu.turns.sent(c.mu.first, c.driver.config.clock())
		}
		c.mu.Unlock()
		if frames == nil {
			return
		}
		if _, err := c.stream.Write(*frames); err != nil {
			c.Close() // The reader reports it.
		}
		if cap(*frames) <= maxPooled {
			*frames = (*frames)[:0]
			sendBuffers.Put(frames)
		}
	}
}
