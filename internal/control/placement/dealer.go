package placement

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// dealer forms copysets, so that all nodes are in equally many and no two meet more often than they must.
type dealer struct {
	size, perZone int
	dealt         int
	// sets counts the copysets that each node is in, and met those that two nodes have in common.
	sets map[cluster.NodeID]int
	met  map[pair]int
}

type pair struct{ low, high cluster.NodeID }

func pairOf(a, b cluster.NodeID) pair { return pair{min(a, b), max(a, b)} }

func newDealer(size, perZone int) *dealer {
	return &dealer{size: size, perZone: perZone, sets: map[cluster.NodeID]int{}, met: map[pair]int{}}
}

// add counts a copyset.
func (d *dealer) add(set []cluster.NodeID) {
	d.dealt++
	for i, id := range set {
		d.sets[id]++
		for _, other := range set[:i] {
			d.met[pairOf(id, other)]++
		}
	}
}

// next picks the nodes that are in the fewest copysets so far and, among those, the ones that have
// met each other least. It returns nil if the nodes' zones allow no copyset.
func (d *dealer) next(nodes []cluster.Node) (set []cluster.NodeID) {
	if len(nodes) < d.size {
		return nil
	}
	// Ties go to the first node seen. Starting elsewhere on each pass keeps
	// the same few from always being left over, to share every copyset.
	start := d.dealt * d.size / len(nodes) * len(nodes) / d.size % len(nodes)
	nodes = slices.Concat(nodes[start:], nodes[:start])
	inZone := map[string]int{}
	for len(set) < d.size {
		var best cluster.Node
		var bestCost [2]int
		for _, n := range nodes {
			if inZone[n.Zone] >= d.perZone || slices.Contains(set, n.ID) {
				continue
			}
			cost := [2]int{d.sets[n.ID], 0}
			for _, other := range set {
				cost[1] += d.met[pairOf(n.ID, other)]
			}
			if best.ID == 0 || slices.Compare(cost[:], bestCost[:]) < 0 {
				best, bestCost = n, cost
			}
		}
		if best.ID == 0 {
			return nil
		}
		set = append(set, best.ID)
		inZone[best.Zone]++
	}
	return set
}
