package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// rank counts the candidates that should stand before this one.
func (r *Replica) rank() int {
	rank := 0
	for _, m := range r.byPreference() {
		if m.ID == r.state.Replica {
			break
		}
		if r.couldOwn(m) {
			rank++
		}
	}
	return rank
}

// byPreference returns the members with the preferred owner first. The rest
// take turns from shard to shard, so that a dead node's shards are shared out.
func (r *Replica) byPreference() []membership.Member {
	target := r.situation().Target().Nodes
	return slices.SortedStableFunc(slices.Values(r.state.Group.Members), func(a, b membership.Member) int {
		return r.preference(a.ID.Node(), target) - r.preference(b.ID.Node(), target)
	})
}

// preference is lower for a node that should sooner own the shard.
func (r *Replica) preference(node cluster.NodeID, target []cluster.NodeID) int {
	switch i := slices.Index(target, node); {
	case i < 0:
		return len(target) + 1
	case i == 0:
		return 0
	default:
		return 1 + (i+int(r.mixedShard()))%(len(target)-1)
	}
}

// mixedShard lets shards take turns. Their plain numbers would not do, as placements repeat with those.
func (r *Replica) mixedShard() uint32 { return r.state.Shard * 0x9e3779b1 >> 16 }

// heir returns the most preferred node that is fit to own shards, which may be this one. Elections alone
// would not share out an absent node's shards: after an outage, the one with the longest logs wins them all.
func (r *Replica) heir() cluster.NodeID {
	target := r.situation().Target().Nodes
	heir := r.state.Replica.Node()
	for _, node := range target {
		if r.preference(node, target) < r.preference(heir, target) && r.isFit(node) {
			heir = node
		}
	}
	return heir
}

// isFit waits for a node to settle in, unless every write to the shard depends on it anyway.
func (r *Replica) isFit(node cluster.NodeID) bool {
	peers := r.env.Peers
	if peers.LiveFor(node, probation) && peers.Condition(node).Ready {
		return true
	}
	m, ok := r.state.Group.On(node, peers.Disk(node))
	return ok && r.couldOwn(m) && r.needs(m.ID)
}

// needs reports whether the shard has no live majority without a member.
func (r *Replica) needs(id membership.ReplicaID) bool {
	return !r.state.Group.HasMajority(func(m membership.Member) bool { return m.ID != id && r.isLive(m) })
}

func (r *Replica) couldOwn(m membership.Member) bool {
	return m.Votes() && r.isLive(m) && !r.env.Peers.Condition(m.ID.Node()).Leaving
}

// isLive reports whether the member's node is live on the member's own disk.
func (r *Replica) isLive(m membership.Member) bool {
	return r.env.Peers.Live(m.ID.Node()) && r.env.Peers.Disk(m.ID.Node()) == m.Disk
}
