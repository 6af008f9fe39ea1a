package shard

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// ahead returns the candidates that should campaign before this one.
func (r roster) ahead() []membership.Member {
	members := r.byPreference()
	if self := slices.IndexFunc(members, func(m membership.Member) bool { return m.ID == r.state.Replica }); self >= 0 {
		members = members[:self]
	}
	return slices.DeleteFunc(members, func(m membership.Member) bool { return !r.couldOwn(m) })
}

func (r roster) rank() int { return len(r.ahead()) }

// headStart returns the time that those are given. With a fixed one, a node that is a round behind
// the others would lose all its shards when rounds are long, as they are while thousands of replicas start.
func (r roster) headStart() (wait time.Duration) {
	for _, m := range r.ahead() {
		wait += min(timeout.Scaled(timeout.Stagger, r.env.Peers.Pace(m.ID.Node()).Round), timeout.Contact)
	}
	return wait
}

// byPreference returns the members with the preferred owner first, and then those in owner zones. Equals
// take turns from shard to shard, so that a dead node's shards are shared out.
func (r roster) byPreference() []membership.Member {
	target := r.target().Nodes
	return slices.SortedStableFunc(slices.Values(r.state.Group.Members), func(a, b membership.Member) int {
		return r.preference(a.ID.Node(), target) - r.preference(b.ID.Node(), target)
	})
}

// preference is lower for a node that should sooner own the shard.
func (r roster) preference(node cluster.NodeID, target []cluster.NodeID) int {
	i := slices.Index(target, node)
	if i < 0 {
		return 4 * len(target)
	}
	if i > 0 {
		i = 1 + (i+int(r.mixedShard()))%(len(target)-1)
		if !r.env.Map.InOwnerZone(node) {
			i += len(target)
		}
	}
	if r.isSlow(node) {
		i += 2 * len(target)
	}
	return i
}

func (r roster) isSlow(node cluster.NodeID) bool {
	return r.env.Peers.Condition(node).Slow || r.isStranded(node)
}

// isStranded reports whether a node has a majority of the shard only by clogged links, while another has one by sound links.
func (r roster) isStranded(node cluster.NodeID) bool {
	clogged := r.env.Peers.Reach(node).Clogged
	inReach := func(m membership.Member) bool { return r.isLive(m) && !slices.Contains(clogged, m.ID.Node()) }
	return len(clogged) > 0 && !r.state.Group.HasMajority(inReach) && slices.ContainsFunc(r.state.Group.Members, r.hasSoundMajority)
}

func (r roster) hasSoundMajority(m membership.Member) bool {
	sound := r.env.Peers.Reach(m.ID.Node()).Sound
	return r.couldOwn(m) && r.state.Group.HasMajority(func(other membership.Member) bool {
		return other.ID == m.ID || r.isLive(other) && slices.Contains(sound, other.ID.Node())
	})
}

// mixedShard lets shards take turns. Their plain numbers would not do, as placements repeat with those.
func (r roster) mixedShard() uint32 { return r.state.Shard * 0x9e3779b1 >> 16 }

// heir returns the most preferred node that is fit to own shards, which may be this one. Elections alone
// would not share out an absent node's shards: after an outage, the one with the longest logs wins them all.
func (r roster) heir() cluster.NodeID {
	target := r.target().Nodes
	heir := r.state.Replica.Node()
	for _, node := range target {
		if r.preference(node, target) < r.preference(heir, target) && r.isFit(node) {
			heir = node
		}
	}
	return heir
}

// isFit waits for a node to settle in, unless every write to the shard depends on it anyway.
func (r roster) isFit(node cluster.NodeID) bool {
	peers, probation := r.env.Peers, timeout.Probation
	if peers.Delay(node) <= peers.Delay(r.state.Replica.Node()) {
		probation /= 2
	}
	if peers.LiveFor(node, probation) && peers.Condition(node).Ready {
		return true
	}
	m, ok := r.state.Group.On(node, peers.Disk(node))
	return ok && r.couldOwn(m) && r.needs(m.ID)
}
