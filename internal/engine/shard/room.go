package shard

import (
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// A shard that has lost a replica sends no more than the links to the others have
// room for. What waits stays with the owner, so to Raft the links seem quick.

func (r roster) sparesLinks() bool {
	peers := r.env.Peers
	lost := func(m membership.Member) bool { return m.Votes() && peers.Lost(m.ID.Node()) }
	return peers.AnyLost() && slices.ContainsFunc(r.state.Group.Members, lost)
}

// roomForEntry reports whether one more entry may be proposed. If not, a later flush asks again.
func (o *ownership) roomForEntry() bool {
	switch {
	case !o.sparesLinks():
		return true
	case o.raft.HasUnsent():
		// The last entry has yet to take its room.
		return false
	}
	// Raft keeps entries from a follower that it probes, and would later send them all at once.
	takers := make([]membership.ReplicaID, 0, 8)
	o.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if progress.State == tracker.StateReplicate && progress.Next > o.raft.Last().Index {
			takers = append(takers, id)
		}
	})
	return o.roomToward(func(m membership.Member) bool { return o.isLive(m) && slices.Contains(takers, m.ID) })
}

// roomForReads reports whether heartbeats may be sent to confirm reads.
func (o *ownership) roomForReads() bool { return !o.sparesLinks() || o.roomToward(o.isLive) }

// roomToward asks for room on the fullest link that a majority needs, if it is made of usable followers.
func (r roster) roomToward(usable func(membership.Member) bool) bool {
	self, group, peers := r.state.Replica, &r.state.Group, r.env.Peers
	var needed cluster.NodeID
	for _, m := range group.Members {
		if m.ID == self || !usable(m) {
			continue
		}
		room := peers.Room(m.ID.Node())
		asGood := func(other membership.Member) bool {
			return other.ID == self || usable(other) && peers.Room(other.ID.Node()) >= room
		}
		if (needed == 0 || room > peers.Room(needed)) && group.HasMajority(asGood) {
			needed = m.ID.Node()
		}
	}
	return needed != 0 && r.env.MayReplicate(r.state.Shard, needed)
}
