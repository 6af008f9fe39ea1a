package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

const (
	// idleLoad is what a node's even number of shards weighs, in requests a
	// second, when nobody uses them. So ownership is spread by count in a quiet
	// cluster and by load in a busy one, with no switch between the two.
	idleLoad = 2000
	// loadSlack is how far a node's load may be from the mean. Measured load is
	// noisy, so this is wider than the slack on counts.
	loadSlack = 0.25
	// smallLoad is too little to move other shards for, if one or two shards carry it.
	smallLoad = 500
	// transfersPerNode bounds the shards that a node gains or loses in one plan.
	transfersPerNode = 16
)

// evenOwners changes preferred owners, among the replicas that shards already
// have. A shard goes only across a gap of twice its weight, so the gap never
// reverses and nothing invites it back. The gap must also pass the tolerance, or noise alone could reverse it.
func (l *layout) evenOwners() {
	able := 0
	for _, h := range l.nodes {
		if h.Status == Up && h.mayOwn && !l.Slow[h.ID] {
			able++
		}
	}
	if able == 0 {
		return
	}
	// The heirs of a node that is down bear its load but not its count, or each restart would shuffle an idle cluster's owners.
	counted := len(l.Shards)
	for _, h := range l.nodes {
		if h.Status == Down {
			counted -= h.owned
		}
	}
	base := idleLoad * float64(able) / float64(max(1, counted))
	weights := map[cluster.NodeID]float64{}
	heaviestFirst := make([]int, len(l.Shards))
	var load float64
	for i, s := range l.Shards {
		weights[l.bearer(&s)] += base*bit(l.node(s.Nodes[0]).Status != Down) + s.Load
		load += s.Load
		heaviestFirst[i] = i
	}
	slices.SortStableFunc(heaviestFirst, func(a, b int) int { return cmp.Compare(l.Shards[b].Load, l.Shards[a].Load) })
	meanLoad := load / float64(able)
	mean := idleLoad + meanLoad
	tolerance := slack*idleLoad + max(loadSlack*meanLoad, min(2*l.Shards[heaviestFirst[0]].Load, smallLoad))

	for _, h := range l.nodes {
		if l.Slow[h.ID] || !h.mayOwn || h.Status == Down {
			weights[h.ID] = math.Inf(1)
		}
	}
	transfers := map[cluster.NodeID]int{}
	for _, i := range heaviestFirst {
		s := &l.Shards[i]
		from := l.bearer(s)
		to := slices.MinFunc(s.Nodes, func(a, b cluster.NodeID) int { return cmp.Compare(weights[a], weights[b]) })
		weight, gap := base+s.Load, weights[from]-weights[to]
		switch {
		case !s.free() || l.node(to).Status != Up || math.IsInf(weights[from], 1):
		case l.node(s.Nodes[0]).Status == Down, slices.Contains(s.Missing, to):
		case weights[from] <= mean+tolerance && weights[to] >= mean-tolerance:
		case gap < 2*weight-1e-6 || gap < tolerance:
		case max(transfers[from], transfers[to]) >= transfersPerNode:
		default:
			weights[from] -= weight
			weights[to] += weight
			transfers[from]++
			transfers[to]++
			l.place(i, withFirst(s.Nodes, slices.Index(s.Nodes, to)))
		}
	}
}

// bearer returns the node that a shard's load falls on. The heirs of a node that is slow or down are chosen
// without regard to load, and one that has a hot shard or several slow peers has no room for more.
func (l *layout) bearer(s *Shard) cluster.NodeID {
	if (l.Slow[s.Nodes[0]] || l.node(s.Nodes[0]).Status == Down) && s.Owner != 0 {
		return s.Owner
	}
	return s.Nodes[0]
}

// withFirst returns a copy of nodes, turned so that it begins at index first.
func withFirst(nodes []cluster.NodeID, first int) []cluster.NodeID {
	return slices.Concat(nodes[first:], nodes[:first])
}
