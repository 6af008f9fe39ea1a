package core

import (
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/changes"
)

// Tips is changes.Source.Tips, between two rounds.
func (c *Core) Tips(shards []uint32, until uint64) []changes.Tip {
	tips := make([]changes.Tip, len(shards))
	for i, id := range shards {
		replica := c.Source(id)
		if replica == nil {
			continue
		}
		tip, summary := &tips[i], replica.Summary()
		tip.Index, tip.Time, tip.Owned = summary.Applied.Index, summary.Times.Time, replica.Owns()
		tip.Generation = summary.Replica.Generation()
		tip.Leader, _ = replica.Leader()
		// However often consumers ask, they get a shard to log the time only so often.
		rested := tip.Time+uint64(timeout.Tick.Microseconds()) < c.now.Cluster
		if tip.Time < until && until <= c.now.Cluster && rested && len(replica.Log().Unapplied()) == 0 {
			c.RaiseBarrier(id)
		}
	}
	return tips
}
