package placement

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// world carries out plans, and checks each one against the planner's rules.
type world struct {
	View
	t require.TestingT
	// moved counts the replicas copied, and handed the changes of order only.
	moved, handed int
}

// newWorld founds a cluster whose nodes are in the given zones.
func newWorld(t require.TestingT, zones []int, shards, replicas int) *world {
	return newWorldWith(t, zones, cluster.Settings{Shards: shards, Replicas: replicas})
}

func newWorldWith(t require.TestingT, zones []int, settings cluster.Settings) *world {
	w := &world{t: t, View: View{Replicas: settings.Replicas, OwnerZones: settings.OwnerZones, MovesPerNode: 8}}
	w.add(zones...)
	var nodes []cluster.Node
	for _, n := range w.Nodes {
		nodes = append(nodes, cluster.Node{ID: n.ID, Zone: n.Zone})
	}
	for _, set := range Found(nodes, settings) {
		w.Shards = append(w.Shards, Shard{Nodes: set, Owner: set[0]})
	}
	return w
}

// inTurn deals count nodes to the given number of zones.
func inTurn(count, zones int) (dealt []int) {
	for i := range count {
		dealt = append(dealt, i%zones)
	}
	return dealt
}

func (w *world) add(zones ...int) {
	for _, zone := range zones {
		w.Nodes = append(w.Nodes, Node{ID: cluster.NodeID(len(w.Nodes) + 1), Zone: fmt.Sprint(zone)})
	}
}

// step starts the next plan, and then finishes the moves that finish chooses.
// It reports whether there is nothing left to do.
func (w *world) step(finish func() bool) (done bool) {
	changes := Next(w.View)
	done = len(changes) == 0
	before := w.busy()
	for _, c := range changes {
		w.start(c)
	}
	for id, busy := range w.busy() {
		require.LessOrEqual(w.t, busy, max(w.MovesPerNode, before[id]), "copies on node %d", id)
	}
	for i, s := range w.Shards {
		done = done && !s.Moving
		if s.Moving && finish() {
			w.Shards[i] = Shard{Nodes: s.Nodes, Owner: s.Nodes[0], Load: s.Load, Pinned: s.Pinned}
		}
	}
	return done
}

func (w *world) start(c Change) {
	s := &w.Shards[c.Shard]
	added := slices.DeleteFunc(slices.Clone(c.Nodes), func(id cluster.NodeID) bool { return slices.Contains(s.Nodes, id) })
	require.NotZero(w.t, s.Owner, "a shard with no owner was moved")
	require.Contains(w.t, []int{0, 1, len(c.Nodes)}, len(added), "a change brings in one node, or a whole copyset")
	require.GreaterOrEqual(w.t, len(c.Nodes), min(len(s.Nodes), max(w.Replicas, len(s.Nodes)-1)))
	require.Len(w.t, slices.Compact(slices.Sorted(slices.Values(c.Nodes))), len(c.Nodes))
	if len(added) == 0 {
		w.handed++
	}
	for _, id := range added {
		require.Equal(w.t, Up, w.Nodes[id-1].Status)
		w.moved++
	}
	s.Nodes, s.Moving = c.Nodes, true
	s.Arriving = slices.DeleteFunc(added, func(id cluster.NodeID) bool { return id == s.Owner })
}

func (w *world) busy() map[cluster.NodeID]int {
	busy := map[cluster.NodeID]int{}
	for _, s := range w.Shards {
		for _, id := range s.Arriving {
			if w.Nodes[id-1].Status == Up {
				busy[id]++
				busy[s.Owner]++
			}
		}
	}
	return busy
}

func always() bool { return true }

func (w *world) settle(finish func() bool) {
	for steps := 0; !w.step(finish); steps++ {
		require.Less(w.t, steps, 20_000, "the planner does not come to an end")
	}
}

// counts returns the replicas and the preferred shards of each node, by index.
func (w *world) counts() (held, owned []int) {
	held, owned = make([]int, len(w.Nodes)), make([]int, len(w.Nodes))
	for _, s := range w.Shards {
		owned[s.Nodes[0]-1]++
		for _, id := range s.Nodes {
			held[id-1]++
		}
	}
	return held, owned
}

// peers returns how many others each node that holds anything shares a shard with, sorted.
func (w *world) peers() []int {
	var peers []int
	for _, h := range newLayout(w.View).nodes {
		if len(h.shared) > 0 {
			peers = append(peers, len(h.shared))
		}
	}
	slices.Sort(peers)
	return peers
}

// requireEven checks counts of the nodes that are up against their mean.
func (w *world) requireEven(counts []int, tolerance float64) {
	var up []int
	total := 0
	for i, n := range w.Nodes {
		if n.Status == Up {
			up, total = append(up, counts[i]), total+counts[i]
		}
	}
	mean := float64(total) / float64(len(up))
	for _, count := range up {
		require.InDelta(w.t, mean, count, max(1, tolerance*mean), "%v", up)
	}
}

// requireGoodLayout checks a world that has settled with no node down.
func (w *world) requireGoodLayout() {
	up := len(slices.DeleteFunc(slices.Clone(w.Nodes), func(n Node) bool { return n.Status != Up }))
	l := newLayout(w.View)
	for _, s := range w.Shards {
		require.Len(w.t, s.Nodes, min(up, w.Replicas))
		for _, id := range s.Nodes {
			require.Equal(w.t, Up, w.Nodes[id-1].Status)
			require.LessOrEqual(w.t, l.inZone(&s, w.Nodes[id-1].Zone, 0), l.perZone)
		}
	}
	for _, h := range l.nodes {
		require.InDelta(w.t, h.share, h.held, max(2, 0.1*h.share), "node %d", h.ID)
	}
}
