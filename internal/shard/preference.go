package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/membership"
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
	members := r.state.Group.Members
	turn := int(r.state.Shard * 0x9e3779b1 >> 16) // Placements repeat with the shard's number, so mix it.
	target := r.situation().Target().Nodes
	order := func(m membership.Member) int {
		switch i := slices.Index(target, m.ID.Node()); {
		case i < 0:
			return len(target) + 1
		case i == 0:
			return 0
		default:
			return 1 + (i+turn)%(len(target)-1)
		}
	}
	return slices.SortedStableFunc(slices.Values(members), func(a, b membership.Member) int { return order(a) - order(b) })
}

func (r *Replica) couldOwn(m membership.Member) bool {
	return m.Votes() && r.isLive(m) && !r.env.Peers.Condition(m.ID.Node()).Leaving
}

// isLive reports whether the member's node is live on the member's own disk.
func (r *Replica) isLive(m membership.Member) bool {
	return r.env.Peers.Live(m.ID.Node()) && r.env.Peers.Disk(m.ID.Node()) == m.Disk
}
