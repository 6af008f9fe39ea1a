package node

import (
	"sync/atomic"
	"time"
)

// clocks gives the node a monotonic clock that runs by the machine's crystal, also while that is suspended.
//
// Go's stops in a suspension, which would then look like a step of the wall clock. And time daemons slew it by up to a tenth,
// which would pass for time that surely went by. But it needs no system call, so it is read, and corrected by the raw one now and then.
type clocks struct {
	raw        func() time.Duration
	started    time.Time
	rawAtStart time.Duration
	correction atomic.Int64

	// These are for the rounds alone.
	corrected time.Time
	last      time.Duration
}

const (
	correctEvery = 100 * time.Millisecond
	// atOnce is the longest that reading the raw clock may take. Otherwise the process was paused in the midst.
	atOnce = time.Millisecond
)

func (c *clocks) start(raw func() time.Duration) {
	c.raw = raw
	c.started, c.rawAtStart = c.both()
}

func (c *clocks) both() (now time.Time, raw time.Duration) {
	for range 10 {
		before := time.Now()
		if raw, now = c.raw(), time.Now(); now.Sub(before) < atOnce {
			break
		}
	}
	return now, raw
}

func (c *clocks) monoAt(now time.Time) time.Duration {
	return now.Sub(c.started) + time.Duration(c.correction.Load())
}

// timeAt is the inverse of monoAt.
func (c *clocks) timeAt(mono time.Duration) time.Time {
	return c.started.Add(mono - time.Duration(c.correction.Load()))
}

// read is for the rounds. Its monotonic time never goes back. A suspension shows at once, as the wall clock goes on in it.
func (c *clocks) read() (mono time.Duration, wall uint64) {
	now := time.Now()
	if max(now.Sub(c.corrected), now.Round(0).Sub(c.corrected)) >= correctEvery {
		var raw time.Duration
		now, raw = c.both()
		c.correction.Store(int64(raw - c.rawAtStart - now.Sub(c.started)))
		c.corrected = now
	}
	c.last = max(c.last+time.Microsecond, c.monoAt(now))
	return c.last, uint64(now.UnixMicro())
}

func (n *Node) mono() time.Duration { return n.clocks.monoAt(time.Now()) }
