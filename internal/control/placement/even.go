package placement

import (
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// evenReplicas moves replicas from nodes over their share to nodes under it,
// while either is out of bounds. It reports whether there was any such work.
// A node that is down keeps its share, and the shards that it holds stay where they are.
func (l *layout) evenReplicas() (work bool) {
	if !slices.ContainsFunc(l.nodes, func(h *holder) bool { return h.Status == Up && (h.tooFull() || h.tooEmpty()) }) {
		return false
	}
	var movable []int
	for i, s := range l.Shards {
		if s.Owner != 0 && !s.Pinned && l.allUp(s.Nodes) {
			movable = append(movable, i)
			for _, id := range s.Nodes {
				l.node(id).movable = append(l.node(id).movable, i)
			}
		}
	}
	emptiestFirst := slices.SortedStableFunc(slices.Values(l.nodes), func(a, b *holder) int {
		return cmp.Compare(a.excess(), b.excess())
	})
	emptiestFirst = slices.DeleteFunc(emptiestFirst, func(h *holder) bool { return h.Status != Up || l.Full[h.ID] })
	if l.fillCopysets(movable) {
		return true
	}
	for _, to := range emptiestFirst {
		work = l.fill(to, direct) || work
	}
	// While a node is down, the direct moves that are left may only be waiting for it.
	if work || slices.ContainsFunc(l.nodes, func(h *holder) bool { return h.Status == Down }) {
		return work
	}
	for _, to := range emptiestFirst {
		work = l.fill(to, roundabout) || work
	}
	return work
}

// direct moves are never wasted: they take from over a share and give to under one.
func direct(from, to *holder) bool {
	return from.excess() > 0 && to.excess() < 0 && roundabout(from, to)
}

// roundabout moves are for when zones forbid all direct ones. Each lowers the
// sum of squared excesses, so they too come to an end.
func roundabout(from, to *holder) bool {
	return (from.tooFull() || to.tooEmpty()) && from.excess()-to.excess() > 1+1e-6
}

// fill starts as many allowed moves to one node as there is room for, and
// reports whether any is possible, now or once others have finished.
func (l *layout) fill(to *holder, allowed func(from, to *holder) bool) (possible bool) {
	for l.takes(to, mayFill) {
		givers := slices.DeleteFunc(slices.Clone(l.nodes), func(from *holder) bool { return !allowed(from, to) })
		// Only a shard of one of its peers can bring the node no new peer, and those shards are few.
		best, found := l.bestMove(l.sharingWithPeers(givers, to), to)
		if !found || best.from != nil && best.cost[0] > 0 || best.from == nil && to.busy < l.MovesPerNode {
			best, found = l.bestMove(givers, to)
		}
		possible = possible || found
		if best.from == nil || !l.hasRoom(&l.Shards[best.shard], to) {
			break
		}
		l.move(best.shard, best.from.ID, to)
	}
	return possible
}

// offer is a replica that could move.
type offer struct {
	shard int
	from  *holder
	cost  [6]float64
}

// bestMove picks the replica that one of the givers should pass to a node. That replica brings the node no new peer, can start
// now, takes ownership along if that is due, and helps its giver to lose a peer. possible also counts shards that are moving now.
func (l *layout) bestMove(givers []*holder, to *holder) (best offer, possible bool) {
	ownershipDue := to.owned*l.replicas <= to.held
	for _, from := range givers {
		for _, i := range from.movable {
			s := &l.Shards[i]
			if !slices.Contains(s.Nodes, from.ID) || !l.fits(s, from.ID, to) || !to.mayOwn && l.strands(s, from.ID) {
				continue
			}
			possible = true
			if to.busy >= l.MovesPerNode {
				return offer{}, true
			}
			newPeers := float64(l.newPeers(s, from.ID, to.ID))
			if !s.free() || best.from != nil && newPeers > best.cost[0] {
				continue
			}
			cost := [6]float64{
				newPeers, bit(!l.hasRoom(s, to)), bit(ownershipDue != (s.Nodes[0] == from.ID)), float64(l.inCommon(s, from.ID)),
				float64(i), float64(slices.Index(s.Nodes, from.ID)),
			}
			if best.from == nil || slices.Compare(cost[:], best.cost[:]) < 0 {
				best = offer{i, from, cost}
			}
		}
	}
	return best, possible
}

// inCommon counts the shards that a node shares with a shard's other nodes.
func (l *layout) inCommon(s *Shard, with cluster.NodeID) (count int) {
	for _, id := range s.Nodes {
		if id != with {
			count += l.node(with).shared[id]
		}
	}
	return count
}

// sharingWithPeers returns those of the givers that have a peer in common with a node.
func (l *layout) sharingWithPeers(givers []*holder, to *holder) []*holder {
	near := make([]bool, len(l.byID))
	for peer := range to.shared {
		for id := range l.node(peer).shared {
			near[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(givers), func(from *holder) bool { return !near[from.ID] })
}
