// Package clock keeps cluster time: the time that request ids are stamped with
// and the window is measured in.
//
// Cluster time runs on the monotonic clock, and is steered slowly toward the
// median of the nodes' wall clocks. A wall clock that is stepped therefore
// neither shortens the window nor stops writes.
//
// Any one machine's clocks may step, slew, leap or stand still, so no node's word is enough:
//
//   - A median is that of all the nodes, and not of those that happen to be heard. It is only
//     known to lie between two bounds, and only they may set or move the time (readings.go).
//     Where not all hear all, a panel stands for them, as far as a roll call bears it out (roll.go).
//   - A node that starts, or whose clocks may have leapt or stood still, serves nobody until others bear its time out (start.go).
//   - Nothing is erased or expired by cluster time itself, but only by the part of it that has surely passed (doubt.go).
//     Nor does an id or a record age by a jump that only puts the time right (skip.go).
package clock

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// steering is the most that cluster time runs fast or slow: one part in a
	// hundred, well inside the window's grace of one in fifteen.
	steering = 100
	// maxSteered is the most time that one step steers for. A node that made up
	// for a long pause would jump, by more than the grace of a short window.
	maxSteered = time.Second
	// tolerance is how far, in µs, a node may stray from most of its peers before it drops its own time for theirs.
	tolerance = 500_000
	// hearsay is how far, in µs, the wall clocks heard may be off before all the others are wanted too.
	hearsay = tolerance / 5
	// maxUnchecked is the most that a node's clocks may move between two rounds, with no other node's word for it.
	maxUnchecked = 2 * time.Second
	// maxStray is more, in µs, than one wrong clock can put a shard's time ahead while a majority is heard.
	maxStray = int64(maxUnchecked/time.Microsecond) + 2*tolerance
)

// Now is one moment on a node's two clocks.
type Now struct {
	// Mono is the time since the process started. It measures every wait.
	Mono time.Duration
	// Cluster is in microseconds since 1970, or 0 while it is unknown.
	Cluster uint64
	// Stale means that the node has lost the time, and Cluster is the last that it had. That will do for the calls that had arrived by then.
	Stale bool
	// Logged is the latest time that is known to be in some log. It covers all writes that were acknowledged more than Unheard ago.
	Logged  uint64
	Unheard time.Duration
	Doubt
}

// Sure reports whether the node knows what time it is.
func (n Now) Sure() bool { return n.Cluster != 0 && !n.Stale }

// Clock is one node's cluster time.
type Clock struct {
	keeping
	// mono and wall are what the clocks showed at the last Tick.
	mono time.Duration
	wall uint64

	// offset turns mono into cluster time, once that is known. It counts only while the node is sure of it.
	offset      int64
	known, sure bool
	// last is the latest moment at which it was sure. It lost that at lostAt, as its monotonic clock may have leapt, or slept.
	last         Now
	lostAt       time.Duration
	leapt, slept bool
	steered      time.Duration

	// logged covers what was acknowledged by heardAt.
	logged  uint64
	heardAt time.Duration
	// proven is a cluster time that has been reached, whatever a minority's clocks do.
	proven int64
	// unchecked sums the long gaps between rounds, since a majority was last heard. The first of them ended at uncheckedAt.
	unchecked, uncheckedAt time.Duration
	// paused is the part of the lead, in µs, that came of such gaps, and that no peer ran through.
	paused int64
	// stumbledAt is the end of the latest such gap. Until steadyAt, the samples may be from before it.
	stumbledAt, steadyAt time.Duration
	gap                  Gap
	skip                 Skip
	behind               Jump
	doubt                Doubt
	// shared is what skip was when most nodes were last known to need it.
	shared Skip
	// mostTied is set if most nodes were heard to be in this node's tie. One wrong clock can put a single node in one.
	mostTied bool
	// inherited is in the map, so it is neither saved nor told to peers. So is the restore's fence.
	inherited Skip
	fence     int64
	// borneAt is the cluster time when most wall clocks last agreed with it, or else the first of this run. It may have been behind ever since.
	borneAt int64
	// believed is Saved's.
	believed uint64
	// saved is from when the node was last sure, in this run or an earlier one.
	saved Saved
	// missed is the offset that others may have gone on with while the node was away, or 0. That is still to be worked out while wasAway is set.
	missed  int64
	wasAway bool
	// ahead is Saved's, and ownAhead the same for this node's time alone. They are from when most wall clocks were last heard.
	ahead, ownAhead uint64

	samples map[cluster.NodeID]sample
	roll    rollCall
	// walls is the offset of the median wall clock, or the nearest to ours that it may be.
	walls int64
	// nodes is how many the cluster has, and minorityAt when no majority of them was last heard.
	nodes      int
	minorityAt time.Duration
	// asking is set while the peers' readings are not enough, and contentAt is when the time was last known and they were.
	asking    bool
	contentAt time.Duration
	// few is set while too few nodes have lately been heard to fill a panel.
	few bool
}

// New returns a clock that does not know the time yet.
func New(window, keepOutcomes time.Duration, saved Saved) *Clock {
	return &Clock{
		keeping: keeping{window, keepOutcomes}, logged: saved.Reached, saved: saved, believed: max(saved.Believed, saved.Witnessed), ahead: saved.Ahead,
		lostAt: -1, samples: make(map[cluster.NodeID]sample),
	}
}

// Upset reports whether clocks that have moved so far cannot be trusted. A long
// gap may be a leap, and a wall clock gains on a monotonic one that is suspended.
func Upset(mono, wall time.Duration) bool { return max(mono, wall) > maxUnchecked }

// Tick moves to a new round, at which the node's clocks show this.
func (c *Clock) Tick(mono time.Duration, wall uint64) {
	passed, walled := mono-c.mono, time.Duration(wall-c.wall)*time.Microsecond
	if surely(passed) == 0 {
		if c.unchecked == 0 {
			c.uncheckedAt = mono
		}
		c.unchecked, c.paused = c.unchecked+passed, c.paused+passed.Microseconds()
		c.stumble(mono)
	}
	if c.lostAt < 0 || c.known && Upset(c.unchecked, walled) {
		c.lose(mono)
		c.leapt, c.slept = c.leapt || c.unchecked > maxUnchecked, c.slept || walled-passed > tolerance*time.Microsecond
		c.unchecked = 0
	}
	c.mono, c.wall = mono, wall
	if c.sure {
		c.proven = min(c.proven+surely(passed), c.time())
		c.publish()
	}
}

func (c *Clock) publish() {
	c.last = Now{Cluster: uint64(c.time()), Doubt: c.doubt.with(c.lead())}
	c.believed = max(c.believed, c.last.Cluster-min(c.last.Cluster, c.last.Unproven))
}

// Now returns the present moment.
func (c *Clock) Now() Now {
	now := c.last
	now.Mono, now.Stale = c.mono, c.known && !c.sure
	now.Logged, now.Unheard = c.logged, c.mono-c.heardAt
	return now
}

func (c *Clock) time() int64 { return c.mono.Microseconds() + c.offset }

// Walls returns what most of the nodes' wall clocks show, or 0 while cluster time is unknown.
// Unlike cluster time it follows a step at once, so it is right as soon as most clocks are.
func (c *Clock) Walls() uint64 {
	if !c.sure {
		return 0
	}
	return uint64(c.mono.Microseconds() + c.walls)
}

// Lost returns for how long the node has not been sure of the time.
func (c *Clock) Lost() time.Duration {
	if c.sure {
		return 0
	}
	return c.mono - c.lostAt
}

// Logged notes a time that is in some shard's log.
func (c *Clock) Logged(time uint64) { c.logged = max(c.logged, time) }

// Adjust sets or steers the clock. Nodes are all of the cluster's, this one included.
func (c *Clock) Adjust(nodes []cluster.Node) {
	c.nodes = len(nodes)
	heard := c.hear(nodes)
	c.heardAt = max(c.heardAt, c.lastHeardAll(heard))
	if c.known {
		c.prove(heard)
	}
	if c.sure {
		c.keepWithMost(heard)
		c.steer(heard.median)
	} else {
		c.find(heard)
	}
	c.steered = c.mono
	if !c.sure {
		c.asking = len(c.samples) > 0 || c.Lost() >= timeout.Contact
		return
	}
	c.endTie(heard)
	c.weighTie(heard)
	c.keepUpWithLogs(heard.median)
	c.learnSkip(heard)
	c.weighGap(heard)
	c.weighSkip(heard)
	c.walls = heard.median.nearest(c.offset)
	c.weighAhead(heard)
	c.publish()
	if c.asking = abs(lowerMedian(heard.walls)-c.offset) > hearsay || c.rollStalled(rollOverdue); !c.asking {
		c.contentAt = c.mono
	}
}

// keepWithMost drops the node's own time if it has strayed from a majority's. Where too few are
// heard to tell, the wall clocks decide, and failing them the earliest time that is not known to have passed.
func (c *Clock) keepWithMost(heard *hearing) {
	times := c.panel(append(offsetsOf(heard.sure), c.offset))
	if !times.exist() {
		return
	}
	agreed := times.nearest(c.panel(heard.walls).nearest(c.proven - c.mono.Microseconds()))
	if times.tight() {
		agreed = times.nearest(c.offset)
	}
	if abs(agreed-c.offset) > tolerance && !c.leadsOutOfTie(heard, agreed) {
		// A node that is taken back has not run all along with the others, and must not end their tie as if it had.
		tied := agreed < c.offset && (c.gap.Tied || slices.ContainsFunc(heard.sure, isTied))
		c.follow(closest(heard.sure, agreed))
		c.moveTo(agreed)
		c.gap.Tied = c.gap.Tied || tied
	}
}

func (c *Clock) steer(median bounds) {
	limit := min(c.mono-c.steered, maxSteered).Microseconds() / steering
	gap := median.nearest(c.offset) - c.offset
	c.moveTo(c.offset + min(max(gap, -limit), limit))
}

// keepUpWithLogs is for a start that missed the latest log. A shard's time never goes back, so ids stamped with a much
// earlier one would be shut out from the start. Any less is left to pass: one owner's clock may have put it there.
func (c *Clock) keepUpWithLogs(median bounds) {
	logged := int64(c.logged) - c.mono.Microseconds()
	if ahead := logged - c.offset; ahead > maxStray && (logged <= median.low || ahead > c.window.Microseconds()/2) {
		c.skipTo(logged)
	}
}

func (c *Clock) moveTo(offset int64) {
	c.offset = offset
	c.proven = min(c.proven, c.time())
}

func abs(n int64) int64 { return max(n, -n) }
