package shard

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// roster is a view of a shard's members through the node's leases and map. It has
// no state of its own. Every part of a replica has one, and none changes what it shows.
type roster struct {
	env   *Env
	state *Summary
}

func (r roster) now() time.Duration { return r.env.Owners.Now.Mono }

// tell sends a message about this shard.
func (r roster) tell(to cluster.NodeID, m wire.Message) {
	m.Shard = r.state.Shard
	r.env.Outbox.Send(to, &m)
}

// votes reports whether this replica has a vote.
func (r roster) votes() bool {
	self, _ := r.state.Group.Member(r.state.Replica)
	return self.Votes()
}

// listed reports whether the map still has a node.
func (r roster) listed(node cluster.NodeID) bool {
	_, listed := r.env.Map.Node(node)
	return listed
}

// mayReturn reports whether a node's word is worth a wait. One that an operator has drained and switched off is as good as removed.
func (r roster) mayReturn(node cluster.NodeID) bool {
	n, listed := r.env.Map.Node(node)
	off := n.Draining && n.Gone && !r.env.Peers.Live(node) && !r.env.Peers.Estranged(node)
	return listed && !off && !slices.Contains(r.env.Waived, node)
}

// isLive reports whether the member's node is live on the member's own disk.
func (r roster) isLive(m membership.Member) bool {
	return r.env.Peers.Live(m.ID.Node()) && r.env.Peers.Disk(m.ID.Node()) == m.Disk
}

func (r roster) couldOwn(m membership.Member) bool {
	return m.Votes() && r.isLive(m) && !r.env.Peers.Condition(m.ID.Node()).Leaving
}

// holdsLease counts no member whose disk has stalled: a majority that rests on one commits nothing.
func (r roster) holdsLease() bool {
	return r.env.Peers.Live(r.state.Replica.Node()) && r.state.Group.HasMajority(r.isLive)
}

// majorityDelay returns how long the quickest live majority takes to log something, or 0 if there is none.
func (r roster) majorityDelay() (least time.Duration) {
	delay := func(m membership.Member) time.Duration { return r.env.Peers.Delay(m.ID.Node()) }
	for _, m := range r.state.Group.Members {
		d := delay(m)
		asQuick := func(other membership.Member) bool { return r.isLive(other) && delay(other) <= d }
		if (least == 0 || d < least) && r.state.Group.HasMajority(asQuick) {
			least = d
		}
	}
	return least
}

// needs reports whether the shard has no live majority without a member.
func (r roster) needs(id membership.ReplicaID) bool { return r.spare(id) < 0 }

// spare returns how many live voters the shard has beyond a majority, not counting one member.
func (r roster) spare(id membership.ReplicaID) int {
	return r.state.Group.Spare(func(m membership.Member) bool { return m.ID != id && r.isLive(m) })
}

// peerNodes returns the other nodes that hold the shard or should.
func (r roster) peerNodes() []cluster.NodeID {
	nodes := slices.Clone(r.env.Map.Placements[r.state.Shard].Nodes)
	for _, m := range r.state.Group.Members {
		nodes = append(nodes, m.ID.Node())
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return node == r.state.Replica.Node() })
}

// target returns the placement that the shard is heading for.
func (r roster) target() cluster.Placement {
	situation := membership.Situation{Group: &r.state.Group, Placement: r.env.Map.Placements[r.state.Shard]}
	return situation.Target()
}
