package placement

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Each shard keeps a replica in an owner zone, and prefers one there as its owner.

// markOwnerZones lets all nodes own if none stays in those zones.
func (l *layout) markOwnerZones() {
	inZone := func(h *holder) bool { return h.Status != Leaving && l.OwnerZones.Has(h.Zone) }
	deserted := !slices.ContainsFunc(l.nodes, inZone)
	for _, h := range l.nodes {
		h.mayOwn = deserted || l.OwnerZones.Has(h.Zone)
	}
}

// strands reports whether a shard would have no replica in an owner zone, once that on from is gone.
func (l *layout) strands(s *Shard, from cluster.NodeID) bool {
	return !slices.ContainsFunc(s.Nodes, func(id cluster.NodeID) bool { return id != from && l.node(id).mayOwn })
}

// homeOwners gives the shards that prefer an owner outside the owner zones to whichever replica inside owns least.
// Unlike evening out, it waits for nothing else, as those shards' writes are slow meanwhile.
func (l *layout) homeOwners() (work bool) {
	transfers := map[cluster.NodeID]int{}
	for i := range l.Shards {
		s := &l.Shards[i]
		if l.node(s.Nodes[0]).mayOwn || !s.free() {
			continue
		}
		var to *holder
		for _, id := range s.Nodes {
			h := l.node(id)
			if h.mayOwn && h.Status == Up && !slices.Contains(s.Missing, id) && (to == nil || h.owned < to.owned) {
				to = h
			}
		}
		if to != nil && transfers[to.ID] < transfersPerNode {
			transfers[to.ID]++
			l.place(i, withFirst(s.Nodes, slices.Index(s.Nodes, to.ID)))
		}
	}
	return len(transfers) > 0
}

// ownerFirst keeps a move from taking a shard's ownership out of the owner zones.
func (l *layout) ownerFirst(nodes []cluster.NodeID) []cluster.NodeID {
	return withFirst(nodes, max(0, slices.IndexFunc(nodes, func(id cluster.NodeID) bool { return l.node(id).mayOwn })))
}
