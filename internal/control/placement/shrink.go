package placement

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// shrink takes one replica from a shard that has too many, and reports whether it did, or soon will.
// A sound one goes only while all are sound, as the shard would otherwise be one failure nearer to a stop.
func (l *layout) shrink(shard int) bool {
	s := &l.Shards[shard]
	doomed := func(id cluster.NodeID) bool { return l.node(id).Status == Leaving || slices.Contains(s.Arriving, id) }
	unsound := func(id cluster.NodeID) bool {
		return doomed(id) || l.node(id).Status == Down || slices.Contains(s.Missing, id)
	}
	worth := func(id cluster.NodeID) []float64 {
		h := l.node(id)
		return []float64{
			bit(!doomed(id)), -float64(l.inZone(s, h.Zone, 0)), bit(l.strands(s, id)),
			bit(!unsound(id)), bit(id == s.Nodes[0]), -h.excess(),
		}
	}
	spare := slices.MinFunc(s.Nodes, func(a, b cluster.NodeID) int { return slices.Compare(worth(a), worth(b)) })
	if s.Owner == 0 || !doomed(spare) && s.Moving || !unsound(spare) && slices.ContainsFunc(s.Nodes, unsound) {
		return false
	}
	// A change of members costs its owner about what a transfer does.
	owner := l.node(s.Owner)
	if owner.shrunk++; owner.shrunk > transfersPerNode {
		return true
	}
	l.place(shard, l.ownerFirst(slices.DeleteFunc(slices.Clone(s.Nodes), func(id cluster.NodeID) bool { return id == spare })))
	return true
}
