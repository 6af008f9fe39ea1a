package changes

import (
	"slices"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Owners has a node's guess at who owns each shard, or 0. All its readers share that. The
// router's hints won't do, as a node hears of an owner only if it has a replica, or sends a call there.
type Owners []atomic.Uint32

// next returns the node to ask for a shard, or 0 if all have been tried.
func (o Owners) next(layout *cluster.Map, shard uint32, s *search) cluster.NodeID {
	if guess := cluster.NodeID(o[shard].Load()); guess != 0 && !slices.Contains(s.tried, guess) {
		return guess
	}
	for _, node := range slices.Concat(layout.Placements[shard].Nodes, s.keepers) {
		if !slices.Contains(s.tried, node) {
			return node
		}
	}
	return 0
}

func (o Owners) note(shard uint32, node cluster.NodeID) {
	if o[shard].Load() != uint32(node) {
		o[shard].Store(uint32(node))
	}
}

// passOver guesses the next node of all, for a shard whose owner is not to be found. One that is about to move may be on none of its placement's.
func (o Owners) passOver(layout *cluster.Map, shard uint32) {
	last := slices.IndexFunc(layout.Nodes, func(n cluster.Node) bool { return uint32(n.ID) == o[shard].Load() })
	o.note(shard, layout.Nodes[(last+1)%len(layout.Nodes)].ID)
}
