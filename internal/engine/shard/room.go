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
	if o.raft.OnFastPath() && o.allHaveRoom() {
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
	return o.env.Peers.Live(id.Node()) && (o.env.HasSpareRoom(id.Node()) || o.countsOn(id))
}

func (o *ownership) countsOn(id membership.ReplicaID) bool {
	peers, inStep := o.env.Peers, o.inStep()
	better := func(m membership.Member) bool {
		return m.ID == o.state.Replica || inStep(m) && peers.Room(m.ID.Node()) > peers.Room(id.Node())
	}
	return !o.state.Group.HasMajority(better)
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
		if node := m.ID.Node(); m.ID != r.state.Replica && r.env.Peers.Live(node) && !r.env.HasSpareRoom(node) {
			return false
		}
	}
	return true
}

// roomToward asks for room on the fullest link that a majority needs, if it is made of usable followers.
func (r roster) roomToward(usable func(membership.Member) bool) bool {
	self, group, peers := r.state.Replica, &r.state.Group, r.env.Peers
	if group.HasMajority(func(m membership.Member) bool { return m.ID == self }) {
		return true
	}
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
