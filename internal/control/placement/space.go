package placement

import (
	"cmp"
	"math"
	"slices"
)

// A disk is given replicas for the sake of an even layout until they fill mayFill of it, and passes some on once
// they fill mustShed. The gap keeps replicas from going to and fro, and the rest is for the store's rewrites and for growth.
const mayFill, mustShed = 0.7, 0.85

// takes reports whether a node would be within a share of its disk with one more replica.
func (l *layout) takes(to *holder, share float64) bool {
	capacity, known := l.Capacity[to.ID]
	return !known || float64(to.held+1) <= share*capacity
}

// limit is the largest share that a node's disk allows.
func (l *layout) limit(h *holder) float64 {
	capacity, known := l.Capacity[h.ID]
	if !known {
		return math.Inf(1)
	}
	return math.Floor(min(max(float64(h.held), mayFill*capacity), mustShed*capacity))
}

// fitShares passes what a disk can't hold of its share to the rest of its zone, and what that can't hold to all.
func (l *layout) fitShares() {
	var left float64
	for _, h := range l.nodes {
		if over := h.share - l.limit(h); over > 0 {
			h.share -= over
			left += l.spread(over, slices.DeleteFunc(slices.Clone(l.nodes), func(other *holder) bool { return other.Zone != h.Zone }))
		}
	}
	l.spread(left, slices.Clone(l.nodes))
}

// spread adds to the shares of some nodes as evenly as their disks allow, and returns what is left over.
func (l *layout) spread(amount float64, nodes []*holder) float64 {
	room := func(h *holder) float64 { return l.limit(h) - h.share }
	nodes = slices.DeleteFunc(nodes, func(h *holder) bool { return h.Status == Leaving || room(h) <= 0 })
	slices.SortStableFunc(nodes, func(a, b *holder) int { return cmp.Compare(room(a), room(b)) })
	for i, h := range nodes {
		more := min(amount/float64(len(nodes)-i), room(h))
		h.share, amount = h.share+more, amount-more
	}
	return amount
}

// Room returns how many replicas of so many shards a view's nodes can hold, within their disks and the rule for zones.
func Room(v View, shards int) (replicas int) {
	l, inZone := newLayout(v), map[string]float64{}
	for _, h := range l.nodes {
		held := float64(shards)
		if capacity, known := l.Capacity[h.ID]; known {
			held = min(held, math.Floor(mustShed*capacity))
		}
		inZone[h.Zone] += held
	}
	for _, held := range inZone {
		replicas += min(int(held), l.perZone*shards)
	}
	return replicas
}
