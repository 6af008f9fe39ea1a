package clock

// Cluster time can also be behind the truth, as when one of the only two nodes that run has a slow clock. Ids are stamped
// with it all the same, so they do not age by the jump that puts it right. Running nodes see such a jump. In a start of all
// it looks like part of the outage, so each node notes how far the time may be behind.

// Skip is cluster time that was jumped over. It is kept, also across restarts, for as long as the outcomes from before it.
type Skip struct {
	// Length is in µs, and End is the cluster time at which it last grew.
	Length, End int64
}

func (s Skip) grown(by, end int64) Skip {
	if by <= 0 {
		return s
	}
	return Skip{s.Length + by, max(s.End, end)}
}

// covering returns a skip that does for both, as two nodes' accounts of the same jumps.
func (s Skip) covering(other Skip) Skip {
	return Skip{max(s.Length, other.Length), max(s.End, other.End)}
}

// skipTo jumps over time that nobody witnessed.
func (c *Clock) skipTo(offset int64) {
	jump := offset - c.offset
	c.offset, c.skip = offset, c.skip.grown(jump, c.time()+jump)
	c.gap.Length, c.gap.End = c.gap.Length+c.time()-c.proven, c.time()
	c.proven = c.time()
}

// recallSkips follows a start of all. As much of its gap as the time may have been behind was no outage.
func (c *Clock) recallSkips(heard *hearing) {
	recall := func(skip Skip, behind uint64) {
		c.skip = c.skip.covering(skip.grown(min(int64(behind), c.gap.Length), c.gap.End))
	}
	recall(c.saved.Skip, c.saved.Behind)
	for _, s := range heard.all {
		recall(s.Skip, s.Behind)
	}
}

// weighSkip adds the skip to the doubts that the gap has raised.
func (c *Clock) weighSkip(heard *hearing) {
	if walls := c.panel(heard.walls); walls.exist() {
		c.behind = unusual(walls.high - c.offset)
	}
	since, grace := c.proven-c.skip.End, c.window/15
	if since-c.gap.Length > (max(c.keepOutcomes+c.keepOutcomes/50, c.window) + grace).Microseconds() {
		c.skip = Skip{}
	}
	c.doubt.Owed = uint64(c.skip.Length)
	if since-int64(c.doubt.Waiting) < (c.window + grace).Microseconds() {
		c.doubt.Skipped = min(c.doubt.Owed, c.doubt.Recent)
	}
}
