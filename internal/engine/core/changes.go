package core

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/changes"
)

// OutOfContact reports whether a node is known to be silent.
func (c *Core) OutOfContact(node cluster.NodeID) bool { return c.peers.OutOfContact(node) }

// Tips is changes.Source.Tips, between two rounds. Proving is for the shards at which a consumer starts.
func (c *Core) Tips(shards []uint32, until uint64, proving *Proving) []changes.Tip {
	tips := make([]changes.Tip, len(shards))
	for i, id := range shards {
		replica := c.Source(id)
		if replica == nil {
			continue
		}
		// One that neither leads nor follows may be on a disk from a copy of the cluster, with entries that never happened here.
		leader, _ := replica.Leader()
		if leader == 0 || replica.InDoubt() || replica.HearsStranger() {
			continue
		}
		tip, summary := &tips[i], replica.Summary()
		tip.Index, tip.Time, tip.Owned = summary.Applied.Index, summary.Times.Time, replica.Owns()
		tip.Generation, tip.Leader = summary.Replica.Generation(), leader
		proven := replica.ProvenAt()
		tip.Through, tip.Current = c.proofClock.Before(proven), proving.since != 0 && proven >= proving.since
		// However often consumers ask, they get a shard to log the time only so often.
		rested := tip.Time+uint64(timeout.Tick.Microseconds()) < c.now.Cluster
		if tip.Time < until && until <= c.now.Cluster && rested && len(replica.Log().Unapplied()) == 0 {
			c.RaiseBarrier(id)
		}
	}
	return tips
}
