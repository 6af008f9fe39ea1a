package changes

import (
	"cmp"
	"math"
	"time"
)

// This file paces a consumer that has started just ahead of the trimming. See journal/oldest-and-trimmed.md.
//
// In each round it reads the same length of every shard's log, however many bytes that is. A shard keeps the turn until it has
// reached its goal, which is a stride after its first entry of the round. One that reaches it sooner rests until the round ends.
//
// By that alone, a shard that was idle would leap to entries that are in no danger, and keep the turn for those. So a goal also has a limit:
// all the strides so far, counted from the shard's front. That is the time at which it would have started, had it never been idle.

// frontUnit is a second. A cursor has 0 for a front that is not known.
const frontUnit = uint64(time.Second / time.Microsecond)

// reached is the goal of a place that rests. One that has read nothing in this round has 0.
const reached = 1

// firstStride is half of the long log's head start, in microseconds.
func firstStride(keepLog time.Duration) uint64 {
	return uint64(min(30*time.Second, keepLog/16).Microseconds())
}

// shorten fits the first stride to a log that is cut for room. Its head start is a seventh of what lasts.
func (r *run) shorten(stride uint64) uint64 { return min(stride, cmp.Or(r.lasts/14, stride)) }

// pace notes how far a run has brought a place towards its goal, and reports whether the turn may pass on.
// A run that was asked for in an earlier round does not count.
func (p *pass) pace(i int, through uint64, counts bool) bool {
	c, found := &p.cursor, p.searches[i].found
	if c.goals[i] = 0; c.stride == 0 || found.mode != exact || found.status == whole {
		return found.status != crowdedOut
	}
	if counts {
		c.goals[i] = found.goal
	}
	if c.goals[i] == reached {
		c.swept = min(c.swept, through)
	}
	return c.goals[i] == reached
}

// limit errs on the late side, as a log's ages leave out the time that its node was stopped.
func (c *cursor) limit(i int, keepLog time.Duration) uint64 {
	if c.stride == 0 || c.fronts[i] == 0 {
		return 0
	}
	return c.fronts[i]*frontUnit + 2*c.stride - min(c.stride, firstStride(keepLog))
}

func (c *cursor) endRound(keepLog time.Duration) {
	c.through, c.swept = max(c.through, c.swept), math.MaxUint64
	if c.stride *= 2; c.stride > uint64(keepLog.Microseconds()) {
		c.stride = 0
	}
	clear(c.goals)
}

// approach is for each entry with a time that a run takes.
func (r *run) approach(stride, limit uint64) {
	switch {
	case stride == 0:
	case limit != 0 && r.time >= limit:
		r.goal = reached
	case r.goal == 0:
		r.goal = r.time + stride
	case r.time >= r.goal:
		r.goal = reached
	}
}
