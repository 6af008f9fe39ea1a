package node

import (
	"sync/atomic"
	"time"
)

const (
	// A round takes a few milliseconds while processors are to be had.
	slowRound = 25 * time.Millisecond
	// strainMemory is about how long the calls that a slow round has held up take to be served.
	strainMemory = 250 * time.Millisecond
)

// strain tells from the rounds whether the node is short of processors. Any goroutine may ask.
type strain struct {
	// began is when the present round did, or 0. until is when the last slow one is forgotten.
	began, until atomic.Int64
}

func (s *strain) begin(now time.Duration) { s.began.Store(int64(now)) }

func (s *strain) end(now time.Duration) {
	if s.inSlowRound(now) {
		s.until.Store(int64(now + strainMemory))
	}
	s.began.Store(0)
}

func (s *strain) inSlowRound(now time.Duration) bool {
	began := time.Duration(s.began.Load())
	return began != 0 && now-began > slowRound
}

// Strained reports whether a round is slow, or was just now.
func (n *Node) Strained() bool {
	now := n.mono()
	return n.strain.inSlowRound(now) || now < time.Duration(n.strain.until.Load())
}
