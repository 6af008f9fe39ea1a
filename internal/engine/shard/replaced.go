package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// A replica in doubt counts on it that a voter has had no part in anything since its node's refill began (inquiry.go).
// But the replaced disk may be started again. So nobody hears that voter until the others have called the refill off,
// or until they can never be a majority without it. See journal/bugs/replaced-disk-runs-again.md.

// hasReplacedVoter is kept in Replica.refilling, which spares each message a look at the members.
func (r roster) hasReplacedVoter() bool {
	return slices.ContainsFunc(r.state.Group.Members, r.state.Group.Replaced)
}

// ignoresReplaced reports whether a message must be dropped because its sender has been replaced.
func (r roster) ignoresReplaced(from membership.ReplicaID) bool {
	sender, _ := r.state.Group.Member(from)
	return r.state.Group.Replaced(sender) && r.state.Group.HasMajority(r.mayDecide)
}

// mayDecide reports whether a member has not been replaced, and either runs or may run again.
func (r roster) mayDecide(m membership.Member) bool {
	disk := r.env.Peers.Mark(m.ID.Node()).Disk
	return !r.state.Group.Replaced(m) && (m.ID == r.state.Replica || r.mayReturn(m.ID.Node()) && (disk == 0 || disk == m.Disk))
}

// awaitedBesideReplaced returns the absent voters' nodes, if the shard has a live majority only with a voter that is ignored.
func (r roster) awaitedBesideReplaced() (nodes []cluster.NodeID) {
	group := &r.state.Group
	decides := func(m membership.Member) bool { return r.isLive(m) && !group.Replaced(m) }
	if !group.HasMajority(r.isLive) || group.HasMajority(decides) || !group.HasMajority(r.mayDecide) {
		return nil
	}
	for _, m := range group.Members {
		if m.Votes() && r.mayDecide(m) && !r.isLive(m) {
			nodes = append(nodes, m.ID.Node())
		}
	}
	return nodes
}
