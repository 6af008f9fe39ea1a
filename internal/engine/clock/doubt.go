package clock

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Cluster time can be ahead of the truth in two ways. This node's own clock may have run fast since a
// majority last bore it out: that is its lead. And all nodes may have started on fast wall clocks, which nothing
// on a disk can tell from a long outage: that is the gap. The cluster serves at once, but destroys nothing for either.

const (
	// slewing is the part of its time that a monotonic clock may gain. Linux lets a time daemon add a tenth.
	slewing = 8
	// Ids and records wait for this part of a gap, in case it is refuted, but for maxTrial at most. A write that waits with them keeps its id, in the default window.
	trial, maxTrial = 8, 10 * time.Minute
)

// Gap is a stretch of cluster time that no running node witnessed.
type Gap struct {
	// Length is in µs, and End is the cluster time at which it last grew.
	Length, End int64
	// Believed is the part that most wall clocks bore out after its wait. Only their denial puts that in doubt again.
	Believed int64
	// Tied means that the wall clocks disagreed on its length, so it may be too short.
	Tied bool
}

// Doubt says, in µs, how much of cluster time may not have passed.
type Doubt struct {
	// Unproven is the lead, and the part of the gap that is not believed. Refuted is the part of that which most wall clocks deny.
	Unproven, Refuted uint64
	// Recent is the lead, and the whole gap until the cluster has run for a window since.
	Recent uint64
	// Owed is the skip's length, by which outcomes are kept for longer. Skipped is the same for ids, while any from before it may be in its window.
	Owed, Skipped uint64
	Skip          Skip
	// Waiting is the part of Unproven that is the gap's, and Resumed is where the gap ends.
	Waiting, Resumed uint64
	// Tried is the longest gap whose wait would be over by now.
	Tried uint64
}

func (d Doubt) with(lead uint64) Doubt {
	d.Unproven, d.Recent = d.Unproven+lead, d.Recent+lead
	return d
}

// Aged returns the time up to which an id has surely aged, and the part of a shard's time up to which it
// may have. One from before a gap has had its window once the cluster has run for that long.
func (n Now) Aged(seq, shardTime uint64) (surely, perhaps uint64) {
	// The time may have been a little behind when it stopped, and ids did not age by that part of the gap.
	younger := min(max(n.unprovenSince(seq), tolerance)+n.Skipped, n.Recent)
	return n.Cluster - min(n.Cluster, younger), shardTime - min(shardTime, max(n.Refuted, n.Skipped))
}

// Passed returns the time by which outcomes may be dropped. They outlast any gap by a window.
func (n Now) Passed() uint64 { return n.Cluster - min(n.Cluster, max(n.Unproven, n.Recent)+n.Owed) }

// Unrefuted returns the part of a shard's time that may have passed, for a deadline that was set as for Due.
func (n Now) Unrefuted(set, shardTime uint64) uint64 {
	return shardTime - min(shardTime, max(n.Refuted, n.Skip.Since(set)))
}

// Due returns the part of a shard's time by which a record may be erased. It has passed, as nearly as owners agree.
// Set is the shard's time when the deadline was set, or 0 if that is not known. No gap before then has shortened the record's life.
func (n Now) Due(set, shardTime uint64) uint64 {
	return min(n.Unrefuted(set, shardTime), n.Cluster+tolerance-min(n.Cluster, n.unprovenSince(set)))
}

// unprovenSince returns how much of the time after began may not have passed. Outages in a row are one gap, of which the first may be before it.
func (n Now) unprovenSince(began uint64) uint64 {
	lead, most := n.Unproven-n.Waiting, n.Resumed-min(n.Resumed, began)
	if most <= n.Tried {
		return lead
	}
	return lead + min(n.Waiting, most)
}

// surely returns how much of the time between two rounds has passed, in µs. A long one may have been a leap.
func surely(passed time.Duration) int64 {
	if passed > 2*timeout.Heartbeat {
		return 0
	}
	return (passed - passed/slewing).Microseconds()
}

func (c *Clock) lead() uint64 { return uint64(c.time() - c.proven) }

// prove takes what a majority has reached. A node that is a little behind that catches up, as writes stamped by the others would wait for it.
func (c *Clock) prove(heard *hearing) {
	times := append(heard.reached, c.time())
	reached := c.panel(times).low
	if c.panel(append(heard.checking, c.time())).exist() && !c.rollStalled(2*rollOverdue) {
		c.unchecked = 0
	}
	if c.roll.on {
		reached = max(min(reached, c.roll.Borne+rollSlack), medianBounds(times, c.nodes).low)
	}
	if now := c.time(); c.sure && reached > now && reached <= now+tolerance {
		c.offset += reached - now
	}
	reached = min(max(c.proven, reached), c.time())
	// Peers that have jumped to our time, as it was in a log, only echo it. Our lead is then a gap, as it is for them.
	if c.sure && heard.skippedTo > c.proven && reached > c.proven+maxStray {
		c.gap.Length, c.gap.End = c.gap.Length+reached-c.proven, reached
	}
	c.proven = reached
	c.paused = min(c.paused, int64(c.lead()))
}

// weighGap works out how much of the gap is still in doubt. The clocks get a while
// to be mended, the longer the more is at stake, and are then believed as far as they still insist.
func (c *Clock) weighGap(heard *hearing) {
	c.doubt = Doubt{}
	if c.gap.Length == 0 {
		return
	}
	walls, ran := c.panel(heard.walls), c.proven-c.gap.End
	beyond := func(wall int64) int64 { return min(max(c.offset-wall, 0), c.gap.Length) }
	if walls.exist() && ran >= min((c.gap.Length-c.gap.Believed)/trial, maxTrial.Microseconds()) {
		c.gap.Believed = max(c.gap.Believed, c.gap.Length-beyond(walls.low))
	}
	// Any less may be one wrong clock's doing, which must keep no record beyond its deadline.
	if walls.exist() && beyond(walls.high) > maxStray {
		c.doubt.Refuted = uint64(beyond(walls.high))
		c.gap.Believed = min(c.gap.Believed, c.gap.Length-beyond(walls.high))
	}
	if walls.exist() && beyond(walls.low) <= tolerance {
		c.doubt.Tried = uint64(min(max(ran, 0), maxTrial.Microseconds()) * trial)
	}
	unproven := c.gap.Length - c.gap.Believed
	c.doubt.Unproven, c.doubt.Waiting, c.doubt.Resumed = uint64(unproven), uint64(unproven), uint64(c.gap.End)

	switch {
	case ran < (c.window + c.window/15).Microseconds():
		c.doubt.Recent = uint64(c.gap.Length)
	case unproven > hearsay:
		c.gap.Length, c.gap.Believed = unproven, 0
	default:
		c.gap = Gap{Tied: c.gap.Tied}
	}
}

// Saved is what a node keeps on its disk, for a start of all.
type Saved struct {
	// Reached is a time that the cluster has had. Witnessed is one that has surely passed, or 0 if none is known.
	Reached, Witnessed uint64
	// Believed is the latest time that was ever taken to have passed, in a gap or not.
	Believed uint64
	// Ahead is how far the cluster's time may have been ahead of most wall clocks, if that is more than they usually differ.
	Ahead uint64
	// Behind is the same the other way, as of when most were last heard. Its End is a true time that had been reached by then, if the time was behind at all.
	Behind Jump
	Skip   Skip
	// Shared is as in Caveats. Tied means that the node was in a tie, and had heard most be in it.
	Shared, Tied bool
}

// Save returns what to keep.
func (c *Clock) Save() Saved {
	if !c.sure {
		return c.saved
	}
	return Saved{
		Reached: uint64(c.proven), Witnessed: uint64(c.proven - c.gap.Length), Believed: c.believed, Ahead: c.ahead,
		Behind: c.behind, Skip: c.skip, Shared: c.isShared(), Tied: c.mostTied,
	}
}

// Witnessed returns the latest time that was ever taken to have passed, even if the node does not know the present one. It may be 0.
// It never goes back, not even by a gap that was believed and is now denied: that may as well be clocks that were stepped back.
func (c *Clock) Witnessed() uint64 { return c.believed }

// Append appends the encoding to buf. The zeros at its end are left out.
func (s Saved) Append(buf []byte) []byte {
	buf = codec.AppendUint(codec.AppendUint(buf, s.Reached), s.Reached-s.Witnessed)
	rest := []uint64{
		s.Ahead, s.Believed - min(s.Believed, s.Witnessed),
		uint64(s.Behind.Length), uint64(s.Skip.Length), uint64(s.Skip.End), uint64(s.Behind.Start), uint64(s.Skip.Start), uint64(s.Behind.End),
		bit(s.Shared), bit(s.Tied), uint64(s.Behind.Undated), uint64(s.Skip.Undated),
		uint64(s.Skip.Earlier.Length), uint64(s.Skip.Earlier.Start), uint64(s.Skip.Earlier.End), uint64(s.Skip.Earlier.Undated),
	}
	for len(rest) > 0 && rest[len(rest)-1] == 0 {
		rest = rest[:len(rest)-1]
	}
	for _, n := range rest {
		buf = codec.AppendUint(buf, n)
	}
	return buf
}

// Replay takes in what Append wrote later.
func (s *Saved) Replay(data []byte) error {
	r := codec.NewReader(data)
	next := func() uint64 {
		if !r.More() {
			return 0
		}
		return r.Uint()
	}
	s.Reached = r.Uint()
	s.Witnessed = s.Reached - r.Uint()
	s.Ahead, s.Believed = next(), s.Witnessed+next()
	for _, n := range []*int64{&s.Behind.Length, &s.Skip.Length, &s.Skip.End, &s.Behind.Start, &s.Skip.Start, &s.Behind.End} {
		*n = int64(next())
	}
	s.Shared, s.Tied = next() != 0, next() != 0
	s.Behind.Undated, s.Skip.Undated = int64(next()), int64(next())
	s.Skip.Earlier = Jump{Length: int64(next()), Start: int64(next()), End: int64(next()), Undated: int64(next())}
	return r.Err()
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
