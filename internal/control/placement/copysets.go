package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A newcomer that takes replicas one at a time meets the peers of every node that it takes from, which doubles
// everybody's peers. So a batch of newcomers forms copysets of its own, and whole shards move to those.

// copyset is some nodes, and the shards that lie on exactly those.
type copyset struct {
	nodes  []cluster.NodeID
	shards []int
}

// fillCopysets moves whole shards from copysets whose nodes are all over their share to copysets whose nodes are all
// under it. It reports whether any such move is possible, now or once others have finished.
func (l *layout) fillCopysets(movable []int) (possible bool) {
	over := func(h *holder) bool { return h.excess() > 0 }
	under := func(h *holder) bool {
		return h.Status == Up && !l.Full[h.ID] && h.excess() <= -1 && l.takes(h, mayFill)
	}
	// With fewer nodes on either side, that side's nodes would be left with too few peers to share a dead one's work.
	enough := func(test func(*holder) bool) bool { return len(l.nodesThat(test)) >= 3*l.replicas }
	if l.replicas < 2 || l.MovesPerNode < l.replicas || !enough(over) || !enough(under) {
		return false
	}
	givers := l.copysets(movable)
	takers := l.withNewCopysets(slices.Clone(givers), l.nodesThat(func(h *holder) bool { return under(h) && h.tooEmpty() }))
	for {
		givers = slices.DeleteFunc(givers, func(c *copyset) bool { return !l.all(c, over) })
		takers = slices.DeleteFunc(takers, func(c *copyset) bool { return !l.all(c, under) || l.strands(&Shard{Nodes: c.nodes}, 0) })
		if len(givers) == 0 || len(takers) == 0 {
			return possible
		}
		possible = true
		to := slices.MinFunc(takers, func(a, b *copyset) int {
			return cmp.Or(len(a.shards)-len(b.shards), cmp.Compare(l.excess(a), l.excess(b)))
		})
		from := slices.MaxFunc(givers, func(a, b *copyset) int { return cmp.Compare(l.excess(a), l.excess(b)) })
		i := slices.IndexFunc(from.shards, func(i int) bool {
			s := &l.Shards[i]
			return s.free() && l.node(s.Owner).busy+l.replicas <= l.MovesPerNode
		})
		switch {
		case !l.all(to, func(h *holder) bool { return h.busy < l.MovesPerNode }):
			takers = slices.DeleteFunc(takers, func(c *copyset) bool { return c == to })
		case i < 0:
			givers = slices.DeleteFunc(givers, func(c *copyset) bool { return c == from })
		default:
			l.moveWhole(from.shards[i], to.nodes)
			to.shards = append(to.shards, from.shards[i])
			from.shards = slices.Delete(from.shards, i, i+1)
		}
	}
}

// copysets groups shards by their nodes. It leaves out shards that have the wrong number of replicas, or crowd a zone.
func (l *layout) copysets(shards []int) (sets []*copyset) {
	byNodes := map[string]*copyset{}
	for _, i := range shards {
		s := &l.Shards[i]
		if len(s.Nodes) != l.replicas || slices.ContainsFunc(s.Nodes, func(id cluster.NodeID) bool { return l.crowded(s, id) }) {
			continue
		}
		nodes := slices.Sorted(slices.Values(s.Nodes))
		key := fmt.Sprint(nodes)
		if byNodes[key] == nil {
			byNodes[key] = &copyset{nodes: nodes}
			sets = append(sets, byNodes[key])
		}
		byNodes[key].shards = append(byNodes[key].shards, i)
	}
	return sets
}

// withNewCopysets adds empty copysets of newcomers, until each is in as many as a founder, as far as their zones allow.
func (l *layout) withNewCopysets(sets []*copyset, newcomers []cluster.Node) []*copyset {
	dealer := newDealer(l.replicas, l.perZone)
	for _, c := range sets {
		dealer.add(c.nodes)
	}
	for {
		newcomers = slices.DeleteFunc(newcomers, func(n cluster.Node) bool { return dealer.sets[n.ID] >= l.replicas })
		set := dealer.next(newcomers)
		if set == nil {
			return sets
		}
		dealer.add(set)
		sets = append(sets, &copyset{nodes: set})
	}
}

// moveWhole gives a shard to other nodes altogether, and prefers the one that owns least as its owner.
func (l *layout) moveWhole(shard int, nodes []cluster.NodeID) {
	l.node(l.Shards[shard].Owner).busy += len(nodes)
	for _, id := range nodes {
		l.node(id).busy++
	}
	l.place(shard, l.ownerFirst(slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.NodeID) int { return l.node(a).owned - l.node(b).owned })))
}

func (l *layout) nodesThat(test func(*holder) bool) (nodes []cluster.Node) {
	for _, h := range l.nodes {
		if test(h) {
			nodes = append(nodes, cluster.Node{ID: h.ID, Zone: h.Zone})
		}
	}
	return nodes
}

func (l *layout) all(c *copyset, test func(*holder) bool) bool {
	return !slices.ContainsFunc(c.nodes, func(id cluster.NodeID) bool { return !test(l.node(id)) })
}

func (l *layout) excess(c *copyset) (sum float64) {
	for _, id := range c.nodes {
		sum += l.node(id).excess()
	}
	return sum
}
