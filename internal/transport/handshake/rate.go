package handshake

import (
	"container/heap"
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxWait bounds a handshake's wait for its turn, and a connection's to be released once it has sent MaxBytes.
	maxWait = 5 * time.Second
	// burstsPerSecond makes a burst small enough not to hold up the node's other work.
	burstsPerSecond = 100
)

var errNoTurn = errors.New("too many handshakes are waiting")

func (c *conn) awaitTurn() error {
	if !c.limiter.queue(c) {
		return errNoTurn
	}
	select {
	case granted := <-c.turn:
		if granted {
			return nil
		}
	case <-time.After(maxWait):
		c.limiter.drop(c)
	}
	return errNoTurn
}

func (l *Limiter) queue(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.left.Load() {
		return false
	}
	s := c.source
	c.waiting = s.waiting.PushBack(c)
	if s.turn == nil {
		s.turn = l.turns.PushBack(s)
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return true
}

// endWait needs the lock.
func (l *Limiter) endWait(c *conn, granted bool) {
	s := c.source
	s.waiting.Remove(c.waiting)
	c.waiting = nil
	if s.waiting.Len() == 0 {
		l.turns.Remove(s.turn)
		s.turn = nil
	}
	c.turn <- granted
}

func (l *Limiter) giveTurns(ctx context.Context) {
	perSecond := l.config.HandshakesPerSecond
	pace := rate.NewLimiter(rate.Limit(perSecond), max(1, perSecond/burstsPerSecond))
	for pace.Wait(ctx) == nil {
		for !l.giveTurn() {
			select {
			case <-l.wake:
			case <-ctx.Done():
				return
			}
		}
	}
}

// giveTurn lets one handshake go on, if any waits.
func (l *Limiter) giveTurn() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.turns.Len() == 0 {
		return false
	}
	s := l.turns.Front().Value.(*source)
	l.turns.MoveToBack(s.turn)
	c := s.waiting.Back().Value.(*conn)
	l.endWait(c, true)

	// Work is about to be spent on it, so it is now the last to be dropped.
	c.progress = time.Now()
	s.conns.MoveToBack(c.place)
	heap.Fix(&l.crowded, s.rank)
	return true
}
