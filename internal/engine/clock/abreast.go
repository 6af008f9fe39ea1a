package clock

import "slices"

// A client's next id bears the latest time that any node has told it, and the write waits until its owner has reached that.
// So most writes wait for as long as the nodes' times differ. In a large cluster the vote leaves much room for that,
// as its bounds are several round trips apart: journal/clocks-abreast.md.

const (
	// harmless is a difference between two clocks that a client's own round trip makes up for.
	harmless = 1000
	// settling is the time over which the chances of the rows' ways are averaged out.
	settling = 1_000_000
)

// abreast returns what the guess should aim at. That is the node's wall clock, unless rows have lately shown that others differ.
// It is then a step towards the likeliest time of the middle one, which comes out nearly the same on all nodes.
func (c *Clock) abreast() int64 {
	own := c.own
	if c.scale > 1 && slices.ContainsFunc(c.counted, c.differs) {
		c.differedAt = own.mono
	}
	if !c.lately(c.differedAt) {
		return own.wall
	}
	middle := c.reached(func(r *row) int64 { return r.wall + c.aged(r, 1) })
	middle = min(max(middle, own.wall-tolerance), own.wall+tolerance)
	return own.guess + (middle-own.guess)*min(own.uptime-c.steeredAt, settling)/settling
}

// differs reports whether a row's wall clock is surely not the same as ours, though both may be sound.
func (c *Clock) differs(r *row) bool {
	by := max(r.wall+c.held(r)-c.own.wall, c.own.wall-r.wall-c.age(r))
	return by > harmless && by <= tolerance
}
