package client

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// A connection reads into a small buffer, which grows for a large frame or a
	// burst, and shrinks after it.
	minReadBuffer   = 512
	burstReadBuffer = 16 << 10

	// maxUnsent bounds the bytes that wait for the socket, give or take a lane's worth of frames.
	maxUnsent = 4 << 20
	// maxPooled keeps the buffer of a rare large write out of the pool.
	maxPooled = 64 << 10
)

var sendBuffers = sync.Pool{New: func() any { return new([]byte) }}

// link is one connection to a node.
type link struct {
	client *Client
	node   *node
	socket net.Conn
	stream io.ReadWriter // socket, or TLS over it
	early  []byte        // what came in behind the handshake

	// Under the client's lock.
	closed    bool
	openedAt  time.Duration
	owed      int           // attempts that callers wait for
	roundTrip time.Duration // the shortest seen
	servedAt  time.Duration // the last final answer
	echoedTo  time.Duration // when the latest thing that got a response was sent
	promptAt  time.Duration // the last quick answer, or when it last owed none
	condemned bool          // silent, unless its reader finds something yet
	heldAt    time.Duration // the last notice that requests wait their turn
	probeAt   time.Duration
	probes    int
	silences  uint8 // the client's, when this link opened
	flow      flow

	mu struct {
		sync.Mutex
		unsent   *[]byte // from sendBuffers, or nil
		flushing bool
		// gathered counts the frames in unsent that wait for the timer.
		gathered int
		timer    *time.Timer
		broken   bool
	}
}

func (l *link) Addr() string { return l.node.addr }

func (l *link) Break() {
	l.mu.Lock()
	l.mu.broken, l.mu.unsent = true, nil
	l.stopGathering()
	l.mu.Unlock()
	l.socket.Close()
}

func (l *link) full() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mu.unsent != nil && len(*l.mu.unsent) >= maxUnsent
}

// offer sends r within wait, unless the tap drops it.
func (l *link) offer(r *api.Request, wait time.Duration) {
	if tap := l.client.config.Tap; tap == nil || tap.Request(l, r) {
		l.sendWithin(r, wait)
	}
}

func (l *link) Send(r *api.Request) { l.sendWithin(r, 0) }

// sendWithin never blocks. With the buffer full it drops r, which a time-out mends.
func (l *link) sendWithin(r *api.Request, wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mu.broken {
		return
	}
	if l.mu.unsent == nil {
		l.mu.unsent = sendBuffers.Get().(*[]byte)
	}
	if len(*l.mu.unsent) < maxUnsent {
		*l.mu.unsent = api.AppendFrame(*l.mu.unsent, r)
	}
	if !l.mu.flushing && !l.gather(wait) {
		l.startFlush()
	}
}

// startFlush needs the link's lock.
func (l *link) startFlush() {
	l.stopGathering()
	l.mu.flushing = true
	l.client.goroutines.Go(l.flush)
}

// flush writes all the frames that are ready at once, until there are none. An
// idle connection has neither this goroutine nor a send buffer.
func (l *link) flush() {
	for {
		l.mu.Lock()
		frames := l.mu.unsent
		l.mu.unsent, l.mu.flushing = nil, frames != nil
		l.mu.Unlock()
		if frames == nil {
			return
		}
		if _, err := l.stream.Write(*frames); err != nil {
			l.Break() // The reader reports it.
		}
		if cap(*frames) <= maxPooled {
			*frames = (*frames)[:0]
			sendBuffers.Put(frames)
		}
	}
}

// read handles l's responses until it fails.
func (c *Client) read(l *link) {
	err := c.readFrames(l)
	c.lock()
	defer c.unlock()
	c.readFailed(l, err)
}

func (c *Client) readFrames(l *link) error {
	buf := append(make([]byte, 0, minReadBuffer), l.early...)
	response := new(api.Response)
	for {
		buf = withRoom(buf, len(buf)+1)
		n, err := l.readSome(buf[len(buf):cap(buf)])
		if n == 0 && err != nil {
			return err
		}
		buf = buf[:len(buf)+n]
		rest, need, err := c.deliver(l, buf, response)
		if err != nil {
			return err
		}
		switch {
		case len(buf) == cap(buf):
			need = max(need, min(2*cap(buf), burstReadBuffer))
		case len(rest) == 0 && cap(buf) > minReadBuffer && n < cap(buf)/8:
			buf = make([]byte, 0, max(minReadBuffer, min(cap(buf)/2, burstReadBuffer)))
		}
		buf = withRoom(append(buf[:0], rest...), need)
	}
}

// readSome looks once more when a condemned link's read is cut short: a deadline
// that has passed fails a read even if there is something to read.
func (l *link) readSome(buf []byte) (int, error) {
	n, err := l.stream.Read(buf)
	if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	if err := l.socket.SetReadDeadline(time.Now().Add(lastLook)); err != nil {
		return 0, err
	}
	return l.stream.Read(buf)
}

func withRoom(buf []byte, size int) []byte {
	if cap(buf) >= size {
		return buf
	}
	return append(make([]byte, 0, size), buf...)
}

// deliver handles the whole frames in buf. It returns the rest, and the size of the frame that this begins.
func (c *Client) deliver(l *link, buf []byte, r *api.Response) (rest []byte, need int, err error) {
	now := c.config.clock()
	for rest = buf; ; rest = rest[need:] {
		var message []byte
		if message, need, err = api.CutFrame(rest); err != nil {
			return nil, 0, err
		}
		if need > len(rest) {
			if len(rest) == len(buf) { // Part of a large frame is a sign of life too.
				c.lockAt(now)
				c.heard(l)
				c.unlock()
			}
			return rest, need, nil
		}
		r.Reset()
		if err := r.UnmarshalVT(message); err != nil {
			return nil, 0, err
		}
		if tap := c.config.Tap; tap == nil || tap.Response(l, r) {
			c.lockAt(now)
			if !c.closed {
				c.receive(l, r)
				c.heard(l)
			}
			c.unlock()
		}
	}
}
