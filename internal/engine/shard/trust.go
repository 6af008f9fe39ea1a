package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/statement"
)

// While an operator vouches for the disks (cluster.TrustDisks), a replica in doubt needs no word from a voter that is away.

// onTrust returns an empty position for each of the absent nodes, or nil unless the replica may go on without them all.
//
// The replica's own map is not enough, as the disk may have been put back to before the setting was turned off.
// So a majority must answer, and the setting must be on in the map of each voter that has.
func (q inquiry) onTrust(absent []cluster.NodeID) map[cluster.NodeID]statement.Position {
	id := q.env.Identity
	if len(absent) == 0 || !q.env.Map.Trust.On || id.Suspect() || id.Cut || !q.hasMajorityPresent() || q.hasReadmitted() {
		return nil
	}
	objects := func(m membership.Member) bool {
		return q.spoke(m) && !q.words[m.ID.Node()].TrustsDisks || q.estranged(m)
	}
	// A node that runs may yet show that the disk is old, so it is given the time to.
	mayAnswer := q.env.Caution == Holding || slices.ContainsFunc(absent, q.env.Peers.Live)
	if mayAnswer || slices.ContainsFunc(q.group.Members, objects) || slices.ContainsFunc(q.state.Group.Members, q.estranged) {
		return nil
	}
	positions := map[cluster.NodeID]statement.Position{}
	for _, node := range absent {
		positions[node] = statement.Position{}
	}
	return positions
}
