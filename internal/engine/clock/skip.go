package clock

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Cluster time can also be behind the truth, as when one of the only two nodes that run has a slow clock. Ids and deadlines are made
// from it all the same, so they do not age by the jump that puts it right. Running nodes see such a jump. In a start of all
// it looks like part of the outage, so each node notes how far the time may be behind.

type (
	// Jump is cluster time that was jumped over, or may yet be.
	Jump = cluster.Jump
	// Skip is all the jumps so far. It outlasts restarts.
	Skip = cluster.Skip
)

// keeping is how long ids and outcomes last.
type keeping struct{ window, keepOutcomes time.Duration }

// either returns a jump that does for both, as two accounts of the same.
func either(a, b Jump) Jump {
	if a.Length == 0 {
		return b
	} else if b.Length == 0 {
		return a
	}
	return Jump{Length: max(a.Length, b.Length), Start: min(a.Start, b.Start), End: max(a.End, b.End), Undated: max(a.Undated, b.Undated)}
}

// both returns one that does for two different jumps.
func both(a, b Jump) Jump {
	sum := either(a, b)
	sum.Length, sum.Undated = a.Length+b.Length, a.Undated+b.Undated
	return sum
}

// apart reports whether no outcome needs a any more by the start of b. They are then not made one, or all records in between would live for longer.
func (k keeping) apart(a, b Jump) bool { return a.End+k.outcomesLast() < b.Start }

// covering returns a skip that does for both, as two nodes' accounts of the same jumps.
func (k keeping) covering(a, b Skip) Skip {
	if a.End > b.End {
		a, b = b, a
	}
	if k.apart(a.Jump, b.Jump) {
		a = Skip{Earlier: both(a.Earlier, a.Jump)}
	}
	return Skip{Jump: either(a.Jump, b.Jump), Earlier: either(a.Earlier, b.Earlier)}
}

// grown adds a jump to a skip.
func (k keeping) grown(s Skip, jump Jump) Skip {
	jump.Undated = min(jump.Undated, jump.Length)
	switch {
	case jump.Length <= 0:
		return s
	case k.apart(s.Jump, jump):
		return Skip{Jump: jump, Earlier: both(s.Earlier, s.Jump)}
	}
	return Skip{Jump: both(s.Jump, jump), Earlier: s.Earlier}
}

func (k keeping) outcomesLast() int64 {
	return (max(k.keepOutcomes+k.keepOutcomes/50, k.window) + k.window/15).Microseconds()
}

// skipTo jumps over time that nobody witnessed.
func (c *Clock) skipTo(offset int64) {
	jump := offset - c.offset
	c.offset = offset
	var undated int64
	if c.behind.Undated != 0 {
		undated = jump
	}
	c.skip = c.grown(c.skip, Jump{Length: jump, Start: cmp.Or(c.behind.Start, c.time()), End: c.time(), Undated: undated})
	c.gap.Length, c.gap.End = c.gap.Length+c.time()-c.proven, c.time()
	c.proven = c.time()
}

// recallSkips follows a start of all. As much of its gap as the time may have been behind was no outage.
// The time may still be behind, and then has been since before this start.
// A node that was only paused may be part of the start, and keep its own time. It must be told of what most have jumped, before or now.
func (c *Clock) recallSkips(heard *hearing) {
	accounts, lastJump := []Saved{c.saved}, c.saved.Skip.End
	for _, s := range heard.all {
		accounts = append(accounts, Saved{
			Reached: s.Witnessed + uint64(s.Gap.Length), Witnessed: s.Witnessed, Behind: s.Behind, Skip: s.Skip, Shared: s.Shared, Tied: s.Gap.Tied,
		})
		lastJump = max(lastJump, s.Skip.End)
	}
	// Ids from before a jump that ended by then have had their window.
	longAgo := c.time() - c.gap.Length - (c.window + c.window/15).Microseconds()
	var ofMost bool
	for _, a := range accounts {
		behind := a.Behind
		if refutes(c.mono.Microseconds()+heard.median.high, behind) {
			behind = Jump{}
		}
		c.behind = either(c.behind, behind)
		var jumped int64
		// The skip's end is in that node's time, which may still have been behind.
		if a.Shared && a.Skip.End+behind.Length > longAgo {
			jumped = min(a.Skip.Length, int64(a.Reached-a.Witnessed))
		}
		if a.Tied && lastJump <= max(a.Skip.End+maxStray, behind.Start) {
			jumped += behind.Length
		}
		// One that was cut off may have witnessed time that most have jumped over, or do now. Ids are spared for that, and nothing waits for it.
		if more := min(jumped, c.time()-int64(a.Witnessed)) - c.gap.Length; more > tolerance {
			c.gap.Length, c.gap.Believed, c.gap.End = c.gap.Length+more, c.gap.Believed+more, c.time()
		}
		behind.Length, behind.End = min(behind.Length, c.gap.Length), c.gap.End
		c.skip = c.covering(c.skip, c.grown(a.Skip, behind))
		ofMost = ofMost || a.Shared || behind.Length > 0
	}
	if ofMost {
		c.shared = c.skip
	}
}

// keepSkip is for a node that has taken the time of a peer, which may have been cut off while most fell behind.
// If that one knows of no jump since, the node's own account stands. If that is of a tie, it has only now jumped out of it.
func (c *Clock) keepSkip(own Saved) {
	skip, jump, shared := own.Skip, own.Behind, own.Shared
	jump.Length, jump.End = min(jump.Length, c.time()-int64(own.Reached)), c.time()
	if own.Tied && jump.Length > tolerance && c.skip.End <= max(skip.End+maxStray, jump.Start) && !refutes(c.time(), own.Behind) {
		skip, shared = c.grown(skip, jump), true
	}
	if !shared || skip.End <= c.skip.End+maxStray || skip.End > c.time() {
		return
	}
	c.skip = c.covering(c.skip, skip)
	c.shared = c.skip
	// Ids are spared for no more than the gap. The peer has witnessed this one, so nothing waits for it.
	c.gap.Length, c.gap.Believed, c.gap.End = c.gap.Length+skip.Length, c.gap.Believed+skip.Length, max(c.gap.End, skip.End)
}

func (c *Clock) isShared() bool { return c.skip.Length != 0 && c.skip == c.shared }

// learnSkip is for a node that kept the right time while most fell behind and jumped. It has no cause to follow them, but holds their ids and deadlines.
// It needs the word of most, or of one that has heard most: the others may be down by now.
func (c *Clock) learnSkip(heard *hearing) {
	var jumped []sample
	alike, nodes := 1, max(len(heard.walls), min(c.nodes, panelSize))
	for _, s := range heard.sure {
		if s.Skip.End > max(c.skip.End+maxStray, c.fence) && abs(s.cluster-c.offset) <= tolerance {
			jumped = append(jumped, s)
		}
		if s.Skip.End+maxStray >= c.skip.End && s.Skip.Length+tolerance >= c.skip.Length {
			alike++
		}
	}
	if 2*alike > nodes {
		c.shared = c.skip
	}
	for _, s := range jumped {
		if !s.Shared && 2*len(jumped) <= nodes {
			continue
		}
		if c.skip = c.covering(c.skip, s.Skip); s.Gap.Length > c.gap.Length {
			c.gap = s.Gap
		}
	}
}

// refutes reports whether the clocks that were ahead of the time were all fast: most have not yet reached what those showed then.
// Clocks that have gone back to before it all began prove nothing.
func refutes(walls int64, behind Jump) bool {
	return behind.Start <= walls && walls+tolerance < behind.End
}

// leastAhead returns the earliest reading of the wall clocks that are ahead of the time. If that is behind, one of them is right.
// It returns 0 if no clock agrees with the time, as then all may be wrong.
func (c *Clock) leastAhead(heard *hearing) int64 {
	if !slices.ContainsFunc(heard.walls, func(wall int64) bool { return abs(wall-c.offset) <= tolerance }) {
		return 0
	}
	least := int64(math.MaxInt64)
	if c.ownWall()-c.offset > tolerance {
		least = int64(c.wall)
	}
	for _, s := range heard.all {
		if s.wall-c.offset > tolerance {
			least = min(least, int64(s.Wall))
		}
	}
	return least
}

// weighSkip adds the skip to the doubts that the gap has raised.
func (c *Clock) weighSkip(heard *hearing) {
	walls := c.panel(heard.walls)
	if c.borneAt == 0 || walls.exist() && abs(walls.high-c.offset) <= tolerance {
		c.borneAt = c.time()
	}
	if walls.exist() && walls.high-c.offset > tolerance {
		// Clocks that have been mended were slow for who knows how long, and bore nothing out by agreeing. Any less may be one wrong clock's doing.
		undated := c.behind.Undated != 0 || heard.median.low > c.offset+maxStray
		c.behind = Jump{Length: walls.high - c.offset, Start: cmp.Or(c.behind.Start, min(c.borneAt, c.time())-tolerance), End: c.leastAhead(heard)}
		if undated {
			c.behind.Undated = c.behind.Length
		}
	} else if walls.exist() {
		c.behind = Jump{}
	}
	if c.skip.End <= c.fence {
		c.skip = Skip{}
	}
	window := (c.window + c.window/15).Microseconds()
	// The inherited jump is in no gap of this cluster's.
	if c.proven-c.inherited.End-int64(c.doubt.Waiting) < window {
		c.doubt.Recent += uint64(c.inherited.Length)
	}
	skip := c.withInherited(c.skip)
	since := c.proven - skip.End
	if since-c.gap.Length <= c.outcomesLast() {
		c.doubt.Owed = uint64(skip.Length)
	} else if c.skip.Start >= c.skip.End {
		c.skip = Skip{Jump: c.skip.Earlier} // No record needs it either.
	}
	if since-int64(c.doubt.Waiting) < window {
		c.doubt.Skipped = min(c.doubt.Owed, c.doubt.Recent)
	}
	c.doubt.Skip = c.withInherited(c.skip)
}
