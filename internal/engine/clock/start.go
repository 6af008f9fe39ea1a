package clock

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// lose has the node find the time anew, as at its start. Its samples were measured against the clock that is in doubt.
func (c *Clock) lose(mono time.Duration) {
	if c.sure {
		c.saved, c.leapt, c.slept = c.Save(), false, false
		c.Logged(c.saved.Reached)
	}
	c.sure, c.wasAway = false, true
	c.lostAt, c.minorityAt, c.contentAt = mono, mono, mono
	c.steadyAt = 0
	clear(c.samples)
}

// stumble follows a long gap between rounds. If that was a small leap, it has put every sample ahead,
// so no time is taken from them until they are renewed. A node whose rounds are always long can't wait for that.
func (c *Clock) stumble(mono time.Duration) {
	if !c.sure && len(c.samples) > 0 && (c.stumbledAt == 0 || c.mono-c.stumbledAt > sampleLife) {
		c.steadyAt = mono + fresh
	}
	c.stumbledAt = mono
}

// find makes the node sure of a time, if it has heard enough.
func (c *Clock) find(heard *hearing) {
	if !heard.median.exist() {
		c.minorityAt = c.mono
	}
	if c.mono < c.steadyAt {
		return
	}
	// Those that are unsure count here. If most clocks were stepped or paused together, they still agree.
	var times []int64
	for _, s := range heard.all {
		if s.Cluster != 0 {
			times = append(times, s.cluster)
		}
	}
	agreed := c.panel(times)
	if c.known {
		agreed = c.bearOut(c.offset, slices.Clone(times), offsetsOf(heard.sure))
		times = append(times, c.offset)
	}

	switch {
	case c.known && !c.slept && c.lead() <= tolerance:
		// It was only paused. Overloaded peers can prove that, though none of their readings is fresh.
		c.sure = true
	case len(heard.sure) > 0 && abs(middle(heard.sure).cluster-c.ownWall()) <= tolerance:
		c.adopt(middle(heard.sure))
		// If that one has gained on the others, two of us would make it a majority's.
		c.moveTo(bounds{c.proven - c.mono.Microseconds(), c.offset}.nearest(c.ownWall()))
	case agreed.tight() && c.known && abs(agreed.nearest(c.offset)-c.offset) <= tolerance:
		c.sure = true
	case agreed.tight() && len(heard.sure) > 0 && abs(closest(heard.sure, agreed.low).cluster-agreed.low) <= tolerance:
		c.adopt(closest(heard.sure, agreed.low))
		c.gap.Tied = slices.ContainsFunc(heard.sure, isTied)
	case agreed.tight() && c.Lost() < timeout.Longest:
		// They are about to be sure.
	case len(heard.sure) > 0 && (heard.median.exist() || c.Lost() >= timeout.Longest):
		c.takeFromFew(heard)
	case heard.median.exist() && (len(heard.walls) >= heard.nodes || c.hasWaited(heard.median)):
		c.takeFromWalls(heard)
	case !heard.median.exist() && c.known && c.mayGoOn(c.paused) && c.Lost() >= timeout.Contact && len(times) > 1 && slices.Max(times)-slices.Min(times) <= tolerance:
		// A few that were stepped or paused together go on without a majority. At worst they slept, and are behind, or leapt by their lead.
		c.sure = true
	}
}

// mayGoOn reports whether a few could do no harm with a time that has so many µs of pauses in it. Those may have been leaps,
// which would stay in their shards' logs, so they must be within half the window's grace.
func (c *Clock) mayGoOn(paused int64) bool { return !c.leapt || paused <= (c.window/30).Microseconds() }

func isTied(s sample) bool { return s.Gap.Tied }

func middle(sorted []sample) sample { return sorted[(len(sorted)-1)/2] }

// adopt takes a peer's time, unless that bears out the node's own.
func (c *Clock) adopt(s sample) {
	if !c.known || abs(s.cluster-c.offset) > tolerance {
		c.follow(s)
	}
	c.known, c.sure = true, true
}

// follow takes a peer's time, and its doubts with it.
func (c *Clock) follow(s sample) {
	own, back := c.Save(), c.known && s.cluster < c.offset
	c.offset, c.gap, c.believed = s.cluster, s.Gap, max(c.believed, s.Believed)
	c.skip, c.behind, c.mostTied = s.Skip, s.Behind, false
	c.proven, c.paused = c.time()-int64(s.Lead)*1000, int64(s.Paused)*1000
	// A jump that is undone will be made again. And a tie begins with a start of most, which recalls their jumps.
	if !back && !isTied(s) {
		c.keepSkip(own)
	}
}

// takeFromFew takes the time of a minority, as far as the others' wall clocks let it stand.
// Those few may have slept through an outage, or have run fast for want of a majority.
func (c *Clock) takeFromFew(heard *hearing) {
	few := middle(heard.sure)
	votes := append(offsetsOf(heard.sure), c.ownWall())
	for _, s := range heard.all {
		// One that had no time a moment ago may have taken theirs since.
		if !s.isSure() && c.within(s.at, timeout.Contact/2) {
			votes = append(votes, s.wall)
		}
	}
	median := medianBounds(votes, heard.nodes)
	if median.low > few.cluster+tolerance && c.Lost() < timeout.Contact {
		return
	}
	// A node that took a lead which its own clock denies would help to bear it out. That clock may as well be slow, so it waits to hear most.
	if ahead := few.cluster - c.ownWall(); !median.exist() && ahead > tolerance && ahead <= int64(few.Lead)*1000+tolerance {
		return
	}
	c.follow(few)
	c.known, c.sure = true, true
	switch low, proven := median.low, c.proven-c.mono.Microseconds(); {
	case low > c.offset+tolerance:
		c.skipTo(low)
	case low < c.offset-tolerance && low >= proven-tolerance:
		c.moveTo(low)
	}
	c.gap.Tied = c.gap.Tied || median.exist() && median.high > c.offset+tolerance && !heard.median.tight()
}

// takeFromWalls starts the time where no node has it. One that is too early keeps things for longer, and can still be put right.
func (c *Clock) takeFromWalls(heard *hearing) {
	offset := heard.median.low
	// Readings age on their way, and the most when all nodes start. A clock that they bear out is the better source.
	if own := c.ownWall(); own > offset && own-offset <= tolerance {
		offset = own
	}
	c.offset, c.known, c.sure = max(offset, int64(c.logged)-c.mono.Microseconds()), true, true
	c.proven, c.gap = c.time(), Gap{Tied: !heard.median.tight()}

	witnessed := c.saved.Witnessed
	for _, s := range heard.all {
		witnessed, c.believed = max(witnessed, s.Witnessed), max(c.believed, s.Believed)
	}
	if witnessed != 0 && int64(witnessed) < c.proven {
		c.gap.Length, c.gap.End = c.proven-int64(witnessed), c.proven
		c.gap.Believed = min(max(int64(c.believed)-int64(witnessed), 0), c.gap.Length)
	}
	c.recallSkips(heard)
}

// hasWaited reports whether to start without the nodes that are not heard. One of
// them may be running, and know the time. And if the clocks disagree, theirs would decide.
func (c *Clock) hasWaited(median bounds) bool {
	if !median.tight() {
		return c.mono-c.minorityAt >= timeout.Longest
	}
	return c.Lost() >= timeout.Contact
}

// leadsOutOfTie reports whether the node has made the jump that ends a tie, and those at an earlier time have yet to.
// If it went back to them it would jump again at once, and the deadlines that it had set since would count as from before.
func (c *Clock) leadsOutOfTie(heard *hearing, earlier int64) bool {
	reached := heard.median.exist() && abs(heard.median.low-c.offset) <= tolerance
	jumped := c.gap.Tied && c.skip.Length != 0 && c.skip.End == c.gap.End
	return jumped && reached && earlier < c.offset && isTied(closest(heard.sure, earlier))
}

// endTie finishes a start that took the earliest of clocks that disagreed, once more are heard or they are mended.
func (c *Clock) endTie(heard *hearing) {
	if !c.gap.Tied {
		return
	}
	// A majority that has run all along needs no wall clocks.
	if c.panel(offsetsOf(slices.DeleteFunc(slices.Clone(heard.sure), isTied))).tight() {
		c.gap.Tied = false
		return
	}
	if heard.median.low > c.offset+tolerance {
		c.skipTo(heard.median.low)
		if c.mostTied {
			c.shared = c.skip
		}
	}
	// Until most nodes have come along, they may yet overrule this one.
	times := c.panel(append(offsetsOf(heard.sure), c.offset))
	c.gap.Tied = !heard.median.tight() || times.low < c.offset-tolerance
}

// weighTie notes whether most nodes are in this one's tie. They may be down by the time that it ends.
func (c *Clock) weighTie(heard *hearing) {
	if !c.gap.Tied {
		c.mostTied = false
		return
	}
	with := slices.DeleteFunc(slices.Clone(heard.sure), func(s sample) bool { return !isTied(s) || abs(s.cluster-c.offset) > tolerance })
	c.mostTied = c.mostTied || c.panel(append(offsetsOf(with), c.offset)).exist()
}

// MostTied reports whether the node is in a tie, and has heard most be in it.
func (c *Clock) MostTied() bool { return c.mostTied }
