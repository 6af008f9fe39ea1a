package clock

// Cluster time stays ahead of mended wall clocks for a hundred times their error. A start of all then resumes from
// a log, and does not count the time that this log's node was away. Nodes that are lost went on, and a fence must cover them.

// Latest returns a time that has surely not passed, as a fence needs. There is none while the clocks are tied.
func (c *Clock) Latest() (_ uint64, ok bool) {
	return max(c.last.Cluster, c.Walls(), c.missed), c.sure && !c.gap.Tied
}

// Ahead returns how far that is ahead of most wall clocks, in µs, or 0 if it is no more than they usually differ.
func (c *Clock) Ahead() uint64 { return c.ahead }

func (c *Clock) weighAhead(heard *hearing) {
	median := c.panel(heard.walls)
	if !median.exist() {
		return
	}
	walls := uint64(c.mono.Microseconds() + median.nearest(c.offset))
	if c.wasAway {
		c.allowForAbsence(walls)
	}
	c.wasAway, c.ahead = false, 0
	if latest := max(uint64(c.time()), c.missed); latest > walls+tolerance {
		c.ahead = latest - walls
	}
}

func (c *Clock) allowForAbsence(walls uint64) {
	ahead := c.saved.Ahead
	if walls+uint64(maxStray) >= c.saved.Reached {
		// The wall clocks may have been slow, by any amount, and been mended since. Only a gap can have made the time itself fast.
		ahead = min(ahead, c.saved.Reached-c.saved.Witnessed)
	}
	if ahead != 0 {
		c.missed = max(c.missed, walls+ahead)
	}
}
