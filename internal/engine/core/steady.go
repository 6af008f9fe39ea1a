package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/engine/clock"
)

// A shard's log shows how far its time has outrun its owners' stopwatches, and a backup takes a rise for a leap. But an heir
// counts only from when it got the last entry, which from a starved owner is late. Only the heir knows that its own time has not leapt.

// steadyMargin is half of the least rise that a backup takes for a leap, in µs.
const steadyMargin = 250_000

// steadiness follows how the node's own time keeps to its stopwatch.
type steadiness struct {
	// least is the lowest that the time has been ahead of the stopwatch, since it last outran that.
	least int64
	// after is the cluster time up to which that may have kept this node ahead of the others.
	after uint64
}

func (s *steadiness) note(now *clock.Now, lead time.Duration) {
	if !now.Sure() {
		return
	}
	ahead := int64(now.Cluster - now.Stopwatch)
	if s.after == 0 || ahead > s.least+steadyMargin {
		s.least, s.after = ahead, max(s.after, now.Cluster+uint64(lead.Microseconds()))
	}
	s.least = min(s.least, ahead)
}

// SteadyAfter returns a shard time beyond which this node has logged all of a shard's entries, and none in a leap of its own. It is 0 if the node is not the owner.
func (c *Core) SteadyAfter(shard uint32) uint64 {
	if r := c.Source(shard); r != nil && r.Owns() {
		return max(r.OwnedAfter(), c.steadiness.after)
	}
	return 0
}
