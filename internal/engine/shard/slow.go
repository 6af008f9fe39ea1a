package shard

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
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
func (r roster) needsSlowDisk() bool {
	quick := func(m membership.Member) bool { return r.isLive(m) && !r.env.Peers.Condition(m.ID.Node()).Slow }
	return !r.state.Group.HasMajority(quick) && r.state.Group.HasMajority(r.isLive)
}

// stillSyncing reports whether a follower that has acknowledged nothing sent since a time may only be
// waiting for its slow disk. To fall back would cost every write in progress several more syncs.
func (r roster) stillSyncing(node cluster.NodeID, since time.Duration) bool {
	peers := r.env.Peers
	return peers.Live(node) && peers.Condition(node).Slow && r.now() < since+slowAppendTime
}

// onlyBehind reports whether a follower that the shard cannot spare has not yet had the time to answer.
// The library could do nothing for it, and would cost processors that may be short already.
func (r roster) onlyBehind(node cluster.NodeID, since time.Duration) bool {
	peers := r.env.Peers
	return r.sparesLinks() && peers.Live(node) && !peers.Acked(node, since+TickInterval/2)
}
