// Package placement decides where replicas should be. It is pure: the same
// input gives the same plan, and nothing here does I/O or reads a clock.
//
// In order of importance: a shard's replicas are in different zones; nodes
// hold even numbers of replicas; few replicas move; and each node shares its
// shards with few peers.
package placement

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Found places the shards of a new cluster. Each list begins with the
// preferred owner.
//
// Shards are dealt to as many copysets (groups of nodes) as there are nodes.
// With 3 replicas each node is then in 3 copysets and has about 6 peers.
func Found(nodes []cluster.Node, settings cluster.Settings) [][]cluster.NodeID {
	shards, replicas := settings.Shards, min(settings.Replicas, len(nodes))
	copysets := min(shards, len(nodes))
	zoneSizes := map[string]int{}
	for _, n := range nodes {
		zoneSizes[n.Zone]++
	}
	dealer := newDealer(replicas, zoneLimit(zoneSizes, replicas))
	owned := map[cluster.NodeID]int{}

	placed := make([][]cluster.NodeID, shards)
	for c := range copysets {
		set := dealer.next(nodes)
		dealer.add(set)
		for shard := c; shard < shards; shard += copysets {
			first := 0
			for i, id := range set {
				if owned[id] < owned[set[first]] {
					first = i
				}
			}
			owned[set[first]]++
			placed[shard] = withFirst(set, first)
		}
	}
	polish(nodes, placed, View{Replicas: replicas, OwnerZones: settings.OwnerZones})
	owners := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return !settings.OwnerZones.Has(n.Zone) })
	for levelOwners(owners, placed) {
	}
	return placed
}

// polish makes at once the changes that a balancer would start with, where the
// numbers didn't divide evenly.
func polish(nodes []cluster.Node, placed [][]cluster.NodeID, v View) {
	v.Shards, v.MovesPerNode = make([]Shard, len(placed)), len(placed)
	for _, n := range nodes {
		v.Nodes = append(v.Nodes, Node{ID: n.ID, Zone: n.Zone})
	}
	for {
		for i, set := range placed {
			v.Shards[i] = Shard{Nodes: set, Owner: set[0]}
		}
		changes := Next(v)
		if len(changes) == 0 {
			return
		}
		for _, c := range changes {
			placed[c.Shard] = c.Nodes
		}
	}
}

// levelOwners passes ownership from nodes to others that own at least two
// shards fewer, and reports whether it did. The balancer hands over only within
// one shard, which is stuck where every neighbour is just one apart. Before
// anything runs, a whole chain of transfers costs nothing.
func levelOwners(nodes []cluster.Node, placed [][]cluster.NodeID) (changed bool) {
	owns := map[cluster.NodeID][]int{}
	for _, n := range nodes {
		owns[n.ID] = nil
	}
	for shard, set := range placed {
		owns[set[0]] = append(owns[set[0]], shard)
	}
	fewest := len(placed)
	for _, n := range nodes {
		fewest = min(fewest, len(owns[n.ID]))
	}
	for _, n := range nodes {
		if len(owns[n.ID]) < fewest+2 {
			continue
		}
		to, reachedBy := nearestPoorer(n.ID, owns, placed)
		for to != 0 && to != n.ID {
			shard := reachedBy[to]
			from := placed[shard][0]
			placed[shard] = withFirst(placed[shard], slices.Index(placed[shard], to))
			owns[from] = slices.DeleteFunc(owns[from], func(s int) bool { return s == shard })
			owns[to] = append(owns[to], shard)
			to, changed = from, true
		}
	}
	return changed
}

// nearestPoorer searches from owners to their followers, for a node that owns
// at least two shards fewer than start. It returns 0 if there is none.
// reachedBy has the shard by which each node was found.
func nearestPoorer(start cluster.NodeID, owns map[cluster.NodeID][]int, placed [][]cluster.NodeID) (poorer cluster.NodeID, reachedBy map[cluster.NodeID]int) {
	reachedBy = map[cluster.NodeID]int{start: -1}
	for queue := []cluster.NodeID{start}; len(queue) > 0; queue = queue[1:] {
		for _, shard := range owns[queue[0]] {
			for _, id := range placed[shard] {
				_, mayOwn := owns[id]
				if _, seen := reachedBy[id]; seen || !mayOwn {
					continue
				}
				reachedBy[id] = shard
				if len(owns[id]) <= len(owns[start])-2 {
					return id, reachedBy
				}
				queue = append(queue, id)
			}
		}
	}
	return 0, nil
}
