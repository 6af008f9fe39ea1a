package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// beat is how often timers are polled.
	beat = 25 * time.Millisecond
	// beatsPerTick spreads the shards' ticks evenly over time.
	beatsPerTick = int(timeout.Tick / beat)
)

// beats keep to a grid, or slow rounds would stretch every timer that counts them.
type beats struct {
	last, next time.Duration
	// count is the number of beats so far, of which due fall to the present round.
	count, due int
}

// advance reports whether any beat is due. A node that was paused does not make up for it.
func (b *beats) advance(now time.Duration) bool {
	b.due = 0
	if now >= b.next {
		grid := now.Truncate(beat)
		b.due = int(min(max(grid-b.last, beat), timeout.Heartbeat) / beat)
		b.last, b.count = grid, b.count+b.due
	}
	return b.due > 0
}

// schedule lets a node at rest wake only for its heartbeats, and take several beats at once.
func (b *beats) schedule(resting bool) {
	step := beat
	if resting {
		step = timeout.Heartbeat
	}
	b.next = b.last.Truncate(step) + step
}

// resting reports whether nothing needs the timers' full precision.
func (c *Core) resting() bool {
	for _, l := range c.lanes {
		if len(l.restless) > 0 || l.routes.HasYoungFlights() {
			return false
		}
	}
	return c.takesPart() == nil && len(c.fetches.prompt.waiting)+len(c.fetches.replays.waiting) == 0
}
