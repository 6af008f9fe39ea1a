package core

import (
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/base/limit"
)

// A round is large if it brings more than this share of a checkpoint.
const leastIntakeShare = 8

// limitIntake ends a large round's entries a checkpoint short of congestion. A node that catches up is sent many times its buffers at once.
func (c *Core) limitIntake(received int64) {
	size := c.config.CheckpointSize
	least := max(size/leastIntakeShare, int64(c.config.Limits.Of(limit.MessageBytes)))
	if received <= least {
		return
	}
	fits := (maxCheckpointsBehind-1)*size - c.config.Store.Buffered()
	if fits > 0 {
		// A checkpoint empties the buffers, but what is not applied may wait for a later entry.
		fits = max(fits-c.unapplied(), least)
	}
	if r := &c.standing.room; received > fits && (r.intake == nil || r.intake.Load() > fits) {
		r.intake = new(atomic.Int64)
		r.intake.Store(fits)
	}
}
