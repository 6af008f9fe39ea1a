package sim

import (
	"time"

	"github.com/parcelwise/waybill/internal/engine/clock"
)

// A record may outlive its deadline by a jump of cluster time. So the length that a node gives its jumps is held to the checker's own measure, in true time.

// course is what a machine's time had been through when it was last sure, there or on the machines that it may have come from.
type course struct {
	at, ahead time.Duration
	// jumps is the most that it may have jumped, and unwitnessed the same with all outages.
	jumps, unwitnessed time.Duration
	// slept is how long the machine has been suspended since. Its time may fall behind by that, and catch up within one round.
	slept time.Duration
}

// timeError is how old a peer's reading may be, or the time on a disk.
const timeError = time.Second

// checkSkip sees a node that is sure of a time, which is so far ahead of true time.
func (w *world) checkSkip(p *process, skip clock.Skip, ahead time.Duration) {
	// A deadline that was set before a jump is excused by its Undated, so that is held to the same measure.
	if skip.Undated > skip.Length || skip.Earlier.Undated > skip.Earlier.Length {
		w.violate(OnTime, "%v has more undated than it has jumped: %+v", p.machine, skip)
	}
	c, length := p.machine.course, time.Duration(skip.Length+skip.Earlier.Length)*time.Microsecond
	if p.justFoundTime() || c.slept > 0 || (ahead-c.ahead).Abs() > time.Second/10 {
		for _, m := range w.machines {
			from := w.courseFrom(m, p, ahead)
			c.jumps, c.unwitnessed = max(c.jumps, from.jumps), max(c.unwitnessed, from.unwitnessed)
		}
	}
	// It may have learnt of a jump that most have made without it, and of no longer one.
	jumped := func(m *machine) bool { return m.course.jumps+timeError >= length }
	if length > c.jumps+timeError && w.most(p.core.Map().Present(p.machine.id), jumped) {
		c.jumps = length - timeError
		for _, m := range w.machines {
			c.unwitnessed = max(c.unwitnessed, m.course.unwitnessed)
		}
	}
	p.machine.course = course{at: w.now, ahead: ahead, jumps: c.jumps, unwitnessed: c.unwitnessed}
	if length > c.jumps+timeError {
		w.violate(OnTime, "%v allows for jumps of %v, and they came to %v at most", p.machine, length, c.jumps)
	}
}

// courseFrom returns what p's time has been through, if it has just come from m's.
func (w *world) courseFrom(m *machine, p *process, ahead time.Duration) course {
	c := m.course
	if c.at == 0 {
		return c
	}
	jump := max(ahead-c.ahead, 0) + p.machine.course.slept
	c.unwitnessed += jump
	if stopped := m.timelessAt > c.at || m == p.machine; stopped && w.resumesWithMost(p) {
		c.unwitnessed += w.now - c.at + timeError
		// If a wall clock was ahead of the time, the nodes can't tell their outages from a jump.
		if w.time.behindFrom != 0 {
			jump = c.unwitnessed
		}
	}
	c.jumps += jump
	return c
}
