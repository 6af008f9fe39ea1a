package node

import (
	"sync/atomic"
	"time"
)

// sleeps adds up the time that the machine was suspended, which Go's monotonic clock leaves out. With it a suspension is only a pause.
// Without it, that of most nodes looks like a step of their wall clocks, which cluster time does not follow.
type sleeps struct {
	// sinceBoot counts suspensions too, or gives 0. It gave atStart when the node started.
	sinceBoot func() time.Duration
	atStart   time.Duration
	// These are the previous readings of the two clocks.
	lastWall, lastMono time.Time
	total              atomic.Int64
}

// leastSleep is more than the clocks differ by, for being read one after the other.
const leastSleep = 100 * time.Millisecond

// gained reports whether the wall clock has run ahead of the monotonic one since the last call. Only then is sinceBoot worth its system call.
func (s *sleeps) gained(now time.Time) bool {
	gain := now.Sub(s.lastWall) - now.Sub(s.lastMono)
	s.lastWall, s.lastMono = now.Round(0), now
	return gain > leastSleep
}

// count reads the monotonic clock last, so that a pause in between adds nothing.
func (s *sleeps) count(mono func() time.Duration) {
	passed := s.sinceBoot() - s.atStart
	if missed := passed - mono(); missed > leastSleep {
		s.total.Add(int64(missed))
	}
}
