package ferry

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// ErrRefused means that the receiver did not take a copy, or has lost its beginning.
var ErrRefused = errors.New("the receiver did not take the copy")

var errTaken = errors.New("the receiver has taken the copy already")

// A Copy is written by one goroutine, and must be closed.
type Copy struct {
	// Stalled, if set, is called on that goroutine when it begins to wait for a receiver that is out of reach, and when that is back.
	Stalled func(bool) error

	id  uint64
	ctx context.Context
	// end gives ctx its cause: errTaken, or why not.
	end            context.CancelCauseFunc
	carried        sync.WaitGroup
	more, progress chan struct{}
	wasStalled     bool

	mu struct {
		sync.Mutex
		// frames are those that the receiver may lack. They hold the bytes from base up to written.
		frames        [][]byte
		base, written uint64
		// spent are those that it has. The last may still be on its way to a new connection.
		spent [][]byte
		// sent counts those that the present connection has had.
		sent    int
		stalled bool
	}
}

// Send begins a copy. After a break it tries again until ctx ends, unless nothing has arrived yet and a dial fails.
func (s *Sender) Send(ctx context.Context, to cluster.NodeID) *Copy {
	c := &Copy{id: rand.Uint64(), more: make(chan struct{}, 1), progress: make(chan struct{}, 1)}
	c.ctx, c.end = context.WithCancelCause(ctx)
	c.carried.Go(func() { c.end(c.carry(s, to)) })
	return c
}

func (c *Copy) Write(p []byte) (n int, _ error) {
	for piece := range slices.Chunk(p, pieceSize-headerSize) {
		if err := c.await(func(kept uint64) bool { return kept < window }); err != nil {
			return n, err
		}
		c.add(data, piece)
		n += len(piece)
	}
	return n, nil
}

// End says that all is written, and waits until the copy holds next to no memory.
func (c *Copy) End() error {
	c.add(end, nil)
	return unlessTaken(c.await(func(kept uint64) bool { return kept <= 2*pieceSize }))
}

// Verdict follows End, and returns nil once the receiver has taken the copy.
func (c *Copy) Verdict() error {
	<-c.ctx.Done()
	return unlessTaken(context.Cause(c.ctx))
}

// Close gives the copy up, unless it has had its verdict.
func (c *Copy) Close() {
	c.end(net.ErrClosed)
	c.carried.Wait()
}

func isVerdict(err error) bool { return errors.Is(err, errTaken) || errors.Is(err, ErrRefused) }

func unlessTaken(err error) error {
	if errors.Is(err, errTaken) {
		return nil
	}
	return err
}

func (c *Copy) add(kind byte, piece []byte) {
	frame := append(appendHeader(recycle.Get(headerSize + len(piece))[:0], kind, uint64(len(piece))), piece...)
	c.mu.Lock()
	c.mu.frames, c.mu.written = append(c.mu.frames, frame), c.mu.written+uint64(len(piece))
	c.mu.Unlock()
	nudge(c.more)
}

func (c *Copy) await(enough func(kept uint64) bool) error {
	for c.ctx.Err() == nil {
		c.mu.Lock()
		kept, stalled := c.mu.written-c.mu.base, c.mu.stalled
		c.mu.Unlock()
		if stalled != c.wasStalled && c.Stalled != nil {
			if err := c.Stalled(stalled); err != nil {
				return err
			}
		}
		if c.wasStalled = stalled; enough(kept) && !stalled {
			return nil
		}
		select {
		case <-c.progress:
		case <-c.ctx.Done():
		}
	}
	return context.Cause(c.ctx)
}

// carry uses one connection after another, and returns the verdict.
func (c *Copy) carry(s *Sender, to cluster.NodeID) error {
	conn := s.reuse(to)
	for wait := timeout.MinRedial; ; conn, wait = nil, min(2*wait, timeout.MaxRedial) {
		var err error
		if conn == nil {
			conn, err = s.Dial(c.ctx, to)
		}
		if err == nil {
			var reusable bool
			if reusable, err = c.use(conn); reusable {
				s.keep(to, conn)
			} else {
				conn.Close()
			}
		}
		c.mu.Lock()
		over := isVerdict(err) || conn == nil && c.mu.base == 0
		c.mu.stalled, c.mu.sent = !over, 0
		c.mu.Unlock()
		if over {
			return err
		}
		nudge(c.progress)
		if err := sleep.For(c.ctx, wait); err != nil {
			return err
		}
	}
}

// use returns the verdict, or why the connection broke.
func (c *Copy) use(conn net.Conn) (reusable bool, _ error) {
	hangUp := func() { conn.Close() }
	watchdog, unwatch := time.AfterFunc(silence, hangUp), context.AfterFunc(c.ctx, hangUp)
	decided, wrote := make(chan struct{}), make(chan error, 1)
	go func() { wrote <- c.sendFrames(conn, decided) }()
	verdict := c.hear(conn, watchdog)
	sound := isVerdict(verdict)
	if close(decided); !sound {
		hangUp()
	}
	sound = <-wrote == nil && sound
	watched, wanted := watchdog.Stop(), unwatch()
	return sound && watched && wanted, verdict
}

func (c *Copy) hear(conn net.Conn, watchdog *time.Timer) error {
	for {
		kind, offset, err := readHeader(conn)
		switch {
		case err != nil:
			return err
		case kind == taken:
			return errTaken
		case kind != read:
			return ErrRefused
		}
		watchdog.Reset(silence)
		c.forget(offset)
	}
}

// forget drops the frames of data that the receiver has read to their ends.
func (c *Copy) forget(offset uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for m := &c.mu; m.sent > 0 && m.frames[0][0] == data && m.base+uint64(len(m.frames[0])-headerSize) <= offset; {
		m.base += uint64(len(m.frames[0]) - headerSize)
		m.spent = append(m.spent, m.frames[0])
		m.frames[0], m.frames, m.sent = nil, m.frames[1:], m.sent-1
	}
	c.mu.stalled = false
	nudge(c.progress)
}

func (c *Copy) sendFrames(conn net.Conn, decided <-chan struct{}) error {
	c.mu.Lock()
	frame := appendHeader(appendHeader(nil, begin, c.id), from, c.mu.base)
	c.mu.Unlock()
	alive := time.NewTicker(pulse)
	defer alive.Stop()
	for {
		if frame != nil {
			if _, err := conn.Write(frame); err != nil {
				conn.Close()
				return err
			}
			nudge(c.more)
		}
		select {
		case <-decided:
			return nil
		case <-alive.C:
			frame = appendHeader(nil, data, 0)
		case <-c.more:
			frame = c.nextFrame()
		}
	}
}

// nextFrame is called while no frame is being written.
func (c *Copy) nextFrame() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, frame := range c.mu.spent {
		recycle.Put(frame)
	}
	c.mu.spent = slices.Delete(c.mu.spent, 0, len(c.mu.spent))
	if c.mu.sent == len(c.mu.frames) {
		return nil
	}
	c.mu.sent++
	return c.mu.frames[c.mu.sent-1]
}
