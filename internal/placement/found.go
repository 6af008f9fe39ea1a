// Package placement decides where replicas should be. It is pure: the same
// input gives the same plan, and nothing here does I/O or reads a clock.
//
// In order of importance: a shard's replicas are in different zones; nodes
// hold even numbers of replicas; few replicas move; and each node shares its
// shards with few peers.
package placement

import (
	"slices"

	"github.com/parcelwise/waybill/internal/cluster"
)

// Found places the shards of a new cluster. Each list begins with the
// preferred owner.
//
// Shards are dealt to as many copysets (groups of nodes) as there are nodes.
// With 3 replicas each node is then in 3 copysets and has about 6 peers.
func Found(nodes []cluster.Node, shards, replicas int) [][]cluster.NodeID {
	replicas = min(replicas, len(nodes))
	copysets := min(shards, len(nodes))
	perZone := zoneLimit(nodes, replicas)
	held := map[cluster.NodeID]int{}
	owned := map[cluster.NodeID]int{}
	met := map[[2]cluster.NodeID]int{}

	placed := make([][]cluster.NodeID, shards)
	for c := range copysets {
		set := nextCopyset(nodes, replicas, perZone, held, met)
		for shard := c; shard < shards; shard += copysets {
			first := 0
			for i, id := range set {
				if owned[id] < owned[set[first]] {
					first = i
				}
			}
			owned[set[first]]++
			placed[shard] = slices.Concat(set[first:], set[:first])
		}
	}
	return placed
}

// nextCopyset picks the nodes that are in the fewest copysets so far and,
// among those, the ones that have met each other least.
func nextCopyset(nodes []cluster.Node, size, perZone int, held map[cluster.NodeID]int, met map[[2]cluster.NodeID]int) []cluster.NodeID {
	var set []cluster.NodeID
	inZone := map[string]int{}
	for len(set) < size {
		var best cluster.Node
		var bestCost [2]int
		for _, n := range nodes {
			if inZone[n.Zone] >= perZone || slices.Contains(set, n.ID) {
				continue
			}
			cost := [2]int{held[n.ID], 0}
			for _, other := range set {
				cost[1] += met[[2]cluster.NodeID{n.ID, other}]
			}
			if best.ID == 0 || slices.Compare(cost[:], bestCost[:]) < 0 {
				best, bestCost = n, cost
			}
		}
		for _, other := range set {
			met[[2]cluster.NodeID{best.ID, other}]++
			met[[2]cluster.NodeID{other, best.ID}]++
		}
		set = append(set, best.ID)
		held[best.ID]++
		inZone[best.Zone]++
	}
	return set
}

// zoneLimit is the fewest replicas of one shard that some zone must hold.
func zoneLimit(nodes []cluster.Node, replicas int) int {
	sizes := map[string]int{}
	for _, n := range nodes {
		sizes[n.Zone]++
	}
	for limit := 1; limit < replicas; limit++ {
		room := 0
		for _, size := range sizes {
			room += min(size, limit)
		}
		if room >= replicas {
			return limit
		}
	}
	return replicas
}
