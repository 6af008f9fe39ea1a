package shard

import (
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// An owner proposes no faster than the links to a majority carry. What waits stays with the
// owner, so to Raft those links seem quick. Any other follower gets what its link has to spare.

// roomForEntry reports whether one more entry may be proposed. If not, a later flush asks again.
func (o *ownership) roomForEntry() bool {
	if o.raft.OnFastPath() && o.raft.AllFollowers(o.keepsUp) {
		return true
	}
	// The library's last entry may have yet to take its room.
	return !o.raft.HasUnsent() && o.roomToward(o.inStep())
}

// roomForReads reports whether heartbeats may be sent to confirm reads.
func (o *ownership) roomForReads() bool { return o.allHaveRoom() || o.roomToward(o.isLive) }

// hasRoomFor reports whether a follower may be sent entries: there is room to spare,
// or it is one of those that roomForEntry goes by.
func (o *ownership) hasRoomFor(id membership.ReplicaID) bool {
	peers, node := o.env.Peers, id.Node()
	if !peers.Live(node) {
		return false
	}
	if o.env.HasSpareRoom(node) {
		return true
	}
	needed := o.fullestNeeded(o.inStep())
	return needed == 0 || peers.Room(node) >= peers.Room(needed)
}

// feedFollowers is for when the majority may have to count on one that was left behind.
func (o *ownership) feedFollowers() {
	for _, m := range o.state.Group.Members {
		if o.owns() && o.raft.OnFastPath() && m.ID != o.state.Replica && o.isLive(m) && !o.inStep()(m) {
			o.raft.SendMore(m.ID)
		}
	}
}

// inStep picks the live members that would be sent a new entry at once. The others would later get many together.
func (o *ownership) inStep() func(membership.Member) bool {
	var ids []membership.ReplicaID
	o.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		// The last entry may be the one that is being sent.
		if progress.State == tracker.StateReplicate && progress.Next >= o.raft.Last().Index {
			ids = append(ids, id)
		}
	})
	return func(m membership.Member) bool { return o.isLive(m) && slices.Contains(ids, m.ID) }
}

// allHaveRoom is the ordinary case, in which there is nothing to choose.
func (r roster) allHaveRoom() bool {
	for _, m := range r.state.Group.Members {
		if m.ID != r.state.Replica && !r.keepsUp(m.ID) {
			return false
		}
	}
	return true
}

// keepsUp is false for a live follower whose link has no room to spare.
func (r roster) keepsUp(id membership.ReplicaID) bool {
	return !r.env.Peers.Live(id.Node()) || r.env.HasSpareRoom(id.Node())
}

func (r roster) roomToward(usable func(membership.Member) bool) bool {
	if r.state.Group.HasMajority(func(m membership.Member) bool { return m.ID == r.state.Replica }) {
		return true
	}
	needed := r.fullestNeeded(usable)
	return needed != 0 && r.env.MayReplicate(r.state.Shard, needed)
}

// fullestNeeded makes a majority of the usable followers with the most room, and
// returns the node that has the least of those, or 0 if there is no majority.
func (r roster) fullestNeeded(usable func(membership.Member) bool) (needed cluster.NodeID) {
	self, group, peers := r.state.Replica, &r.state.Group, r.env.Peers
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
	return needed
}
