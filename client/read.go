package client

import (
	"errors"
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
	// lastLook is how long the reader of a condemned connection waits for what may be in the socket.
	lastLook = 5 * time.Millisecond
)

// read hands c's responses to the session until it fails.
func (c *conn) read() {
	err := c.readFrames()
	c.driver.session.Broke(c.driver.lock(), c.link, err)
	c.driver.unlock()
}

// CloseIfSilent leaves the last word to the reader.
func (c *conn) CloseIfSilent() {
	c.condemned = true
	if c.socket.SetReadDeadline(time.Now()) != nil {
		c.Close()
	}
}

// pardon follows a sign of life.
func (c *conn) pardon() {
	if c.condemned {
		c.condemned = false
		_ = c.socket.SetReadDeadline(time.Time{}) // If that fails, so does the next read.
	}
}

func (c *conn) readFrames() error {
	buf := append(make([]byte, 0, minReadBuffer), c.early...)
	c.socket.caughtUp()
	for {
		buf = withRoom(buf, len(buf)+1)
		n, err := c.readSome(buf[len(buf):cap(buf)])
		if n == 0 && err != nil && !(errors.Is(err, os.ErrDeadlineExceeded) && c.partOfARecordCame(len(buf))) {
			return err
		}
		if n == 0 {
			continue
		}
		c.socket.caughtUp()
		buf = buf[:len(buf)+n]
		rest, need, err := c.deliver(buf)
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

// readSome looks once more when a condemned connection's read is cut short: a deadline
// that has passed fails a read even if there is something to read.
func (c *conn) readSome(buf []byte) (int, error) {
	n, err := c.stream.Read(buf)
	if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	if err := c.socket.SetReadDeadline(time.Now().Add(lastLook)); err != nil {
		return 0, err
	}
	return c.stream.Read(buf)
}

// partOfARecordCame reports a sign of life that TLS hides: on a slow link one of its records takes seconds.
func (c *conn) partOfARecordCame(buffered int) bool {
	s := c.socket
	if s.received == s.told {
		return false
	}
	s.told = s.received
	c.driver.session.Heard(c.driver.lock(), c.link, buffered+s.received-s.whole)
	c.pardon()
	c.driver.unlock()
	return true
}

// countedSocket is read by one goroutine.
type countedSocket struct {
	net.Conn
	// received counts the bytes that were read. It was at whole when the stream last gave any, and at told when the session last heard.
	received, whole, told int
}

func (s *countedSocket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.received += n
	return n, err
}

func (s *countedSocket) caughtUp() { s.whole, s.told = s.received, s.received }

func withRoom(buf []byte, size int) []byte {
	if cap(buf) >= size {
		return buf
	}
	return append(make([]byte, 0, size), buf...)
}

// responsesAtOnce share one turn at the client's lock, which a busy program's calls want all the time.
const responsesAtOnce = 32

var spareResponses = sync.Pool{New: func() any { return new([responsesAtOnce]api.Response) }}

// deliver handles the whole frames in buf. It returns the rest, and the size of the frame that this begins.
func (c *conn) deliver(buf []byte) (rest []byte, need int, err error) {
	d := c.driver
	now := d.config.clock()
	batch, count := spareResponses.Get().(*[responsesAtOnce]api.Response), 0
	defer func() {
		c.takeResponses(now, batch[:count])
		spareResponses.Put(batch)
	}()
	for rest = buf; ; rest = rest[need:] {
		var message []byte
		if message, need, err = api.CutFrame(rest); err != nil {
			return nil, 0, err
		}
		if need > len(rest) {
			if len(rest) == len(buf) {
				d.session.Heard(d.lockAt(now), c.link, len(rest))
				c.pardon()
				d.unlock()
			}
			return rest, need, nil
		}
		r := &batch[count]
		if err := r.Decode(message); err != nil {
			return nil, 0, err
		}
		if tap := d.config.Tap; tap != nil && !tap.Response(tapped{c}, r) {
			continue
		}
		if count++; count == len(batch) {
			c.takeResponses(now, batch[:])
			count = 0
		}
	}
}

// takeResponses gives the session some responses, and then runs their callbacks in order.
func (c *conn) takeResponses(now time.Duration, responses []api.Response) {
	if len(responses) == 0 {
		return
	}
	c.mu.Lock()
	for i := range responses {
		c.mu.turns.answered(&responses[i])
	}
	c.mu.Unlock()
	d := c.driver
	now = d.lockAt(now)
	c.pardon()
	var ended *request
	last := &ended
	for i := range responses {
		d.session.Received(now, c.link, &responses[i])
		responses[i].Response = nil
		for *last, d.ended = d.ended, nil; *last != nil; {
			last = &(*last).nextEnded
		}
	}
	d.ended = ended
	d.unlock()
}
