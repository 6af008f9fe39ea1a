package core

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// A disk that has gone on without a voter may have done so in a copy of the cluster. When that voter returns, the two
// could be a majority that joins two histories, so the replicas first ask all their voters again. Only a shard in which
// the returned disk votes can have such a majority, and the others need not stop.
// See journal/bugs/returning-node-stops-serving-shards.md.

// onlyReadmits reports whether a verdict has no other cause than that the peer was skipped.
func (c *Core) onlyReadmits(verdict identity.Verdict, e identity.Evidence) bool {
	return verdict == identity.Unsure && !c.config.Identity.Owes(e.From, e.Seen)
}

// planReadmission returns the relapse of the replicas that have a voter on a disk. It also reports whether that would
// stop shards for no gain: those replicas all have owners, and one of them has another voter that is away.
func (c *Core) planReadmission(disk cluster.DiskID, away func(cluster.NodeID) bool) (stopsShards bool, relapse func()) {
	isAway := func(m membership.Member) bool { return m.Votes() && m.Disk != disk && away(m.ID.Node()) }
	asks, ownerless := map[uint32]bool{}, false
	for _, s := range c.slots {
		if s.replacing {
			asks[s.shard] = true // Its members can't be seen now.
		} else if s.replica != nil && s.replica.HasVoterOn(disk) {
			asks[s.shard], ownerless = true, ownerless || s.checkOwner(c.now.Mono)
			stopsShards = stopsShards || slices.ContainsFunc(s.replica.Summary().Group.Members, isAway)
		}
	}
	return stopsShards && !ownerless, func() { c.askAnew(func(shard uint32) bool { return asks[shard] }) }
}
