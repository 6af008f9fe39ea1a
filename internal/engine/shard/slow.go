package shard

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/membership"
)

// Raft's timers here assume that a sync is quick. While a shard has only slow disks to
// count on, they would depose its leader, and end each election before the votes were in.

const (
	// slowVoteTime is how much longer an election gets.
	slowVoteTime = 4 * time.Second
	// slowAppendTime is how long a follower may take to acknowledge entries, before they count as lost.
	slowAppendTime = 6 * time.Second
)

// needsSlowDisk reports whether the shard has a live majority, but none of quick disks.
func (r *Replica) needsSlowDisk() bool {
	quick := func(m membership.Member) bool { return r.isLive(m) && !r.env.Peers.Condition(m.ID.Node()).Slow }
	return !r.state.Group.HasMajority(quick) && r.state.Group.HasMajority(r.isLive)
}

// stillSyncing reports whether a steady leader's follower may only be waiting for its slow disk.
// To wake the library would cost every write in progress several more syncs.
func (r *Replica) stillSyncing(f follower) bool {
	peers, node := r.env.Peers, f.id.Node()
	return peers.Live(node) && peers.Condition(node).Slow && !f.asked && r.now() < r.steady.lead.tickedAt+slowAppendTime
}

// hurryPreVotes delivers the answers to pre-votes, which promise nothing and so need no sync. It returns the other responses.
func (r *Replica) hurryPreVotes(responses []*pb.Message) []*pb.Message {
	return slices.DeleteFunc(responses, func(m *pb.Message) bool {
		if m.GetType() != pb.MsgPreVoteResp || !r.needsSlowDisk() {
			return false
		}
		r.deliver(m)
		return true
	})
}
