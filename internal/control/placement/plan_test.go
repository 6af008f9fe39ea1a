package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestFoundingIsEvenAndHasFewPeers(t *testing.T) {
	for _, size := range []int{3, 12, 120, 999} {
		for _, zones := range []int{1, 3} {
			w := newWorld(t, inTurn(size, zones), 2000, 3)
			held, owned := w.counts()
			w.requireEven(held, 0.1)
			require.LessOrEqual(t, slices.Max(owned)-slices.Min(owned), 1, "%d nodes, %d zones: %v", size, zones, owned)
			w.requireEven(owned, 0.1)
			peers := w.peers()
			require.GreaterOrEqual(t, peers[0], min(size-1, 4), "%d nodes, %d zones: %v", size, zones, peers)
			require.LessOrEqual(t, slices.Max(peers), 10)
			require.Empty(t, Next(w.View))
		}
	}
}

func TestGrowingAndShrinkingMovesLittle(t *testing.T) {
	for _, zones := range []int{1, 3} {
		w := newWorld(t, inTurn(3, zones), 2000, 3)
		check := func(least int) {
			held, owned := w.counts()
			t.Logf("%d zones: moved %d (least for exactly even: %d), held %v, owned %v, peers %v", zones, w.moved, least, held, owned, w.peers())
			w.requireEven(held, 0.1)
			w.requireEven(owned, 0.1)
			require.LessOrEqual(t, float64(w.moved), 1.3*float64(least))
			w.moved = 0
		}
		w.add(inTurn(9, zones)...)
		w.settle(always)
		check(4500)

		oneByOne := *w
		oneByOne.Nodes, oneByOne.Shards = slices.Clone(w.Nodes), slices.Clone(w.Shards)
		for i := 6; i < 12; i++ {
			w.Nodes[i].Status = Leaving
		}
		w.settle(always)
		check(3000)

		// Told of one drain at a time, the planner can't keep replicas off the
		// next node to go. Each drain must move what that node holds, and no more.
		w = &oneByOne
		for i := 11; i >= 6; i-- {
			held, _ := w.counts()
			before := w.moved
			w.Nodes[i].Status = Leaving
			w.settle(always)
			require.Equal(t, held[i], w.moved-before)
		}
		t.Logf("%d zones: drained one by one, moved %d", zones, w.moved)
		held, owned := w.counts()
		w.requireEven(held, 0.1)
		w.requireEven(owned, 0.1)
		if zones > 1 {
			check(3000)
		}
	}
}

// Whatever joins, leaves and finishes in whatever order, the end is a good layout.
func TestAnyHistoryEndsWell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zone := rapid.IntRange(0, rapid.IntRange(0, 4).Draw(t, "last zone"))
		w := newWorld(t, rapid.SliceOfN(zone, 1, 12).Draw(t, "zones"),
			rapid.IntRange(1, 200).Draw(t, "shards"), rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicas"))
		w.MovesPerNode = rapid.IntRange(1, 8).Draw(t, "limit")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		sometimes := func() bool { return random.IntN(2) == 0 }
		t.Repeat(map[string]func(*rapid.T){
			"join": func(t *rapid.T) { w.add(zone.Draw(t, "zone")) },
			"plan": func(*rapid.T) { w.step(sometimes) },
			"status": func(t *rapid.T) {
				w.Nodes[rapid.IntRange(0, len(w.Nodes)-1).Draw(t, "node")].Status = Status(rapid.IntRange(0, 2).Draw(t, "status"))
			},
		})
		for i, n := range w.Nodes {
			if n.Status != Leaving || i < w.Replicas {
				w.Nodes[i].Status = Up
			}
		}
		w.settle(sometimes)
		w.requireGoodLayout()
	})
}

func TestSharesFollowZones(t *testing.T) {
	// Zones 1 and 2 have one node each, which must hold every shard.
	held, _ := newWorld(t, []int{0, 1, 2, 0}, 100, 3).counts()
	require.Equal(t, []int{50, 100, 100, 50}, held)
}

func TestWhatIsLeftAlone(t *testing.T) {
	grown := func(spoil func(w *world)) []Change {
		w := newWorld(t, inTurn(3, 3), 60, 3)
		w.add(0, 1, 2)
		spoil(w)
		return Next(w.View)
	}
	each := func(edit func(*Shard)) func(*world) {
		return func(w *world) {
			for i := range w.Shards {
				edit(&w.Shards[i])
			}
		}
	}
	pin := each(func(s *Shard) { s.Pinned = true })
	require.NotEmpty(t, grown(func(*world) {}))
	require.Empty(t, grown(pin))
	require.Empty(t, grown(each(func(s *Shard) { s.Owner = 0 })))
	require.Empty(t, grown(func(w *world) { w.Nodes[0].Status = Down }))
	require.Empty(t, grown(func(w *world) { w.RepairOnly = true }))
	require.NotEmpty(t, grown(func(w *world) { pin(w); w.Nodes[0].Status = Leaving }))
}

func TestOwnersFollowLoadWithoutFlapping(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		w := newWorld(t, inTurn(3*rapid.IntRange(1, 4).Draw(t, "size"), 3), 400, 3)
		loads := make([]float64, len(w.Shards))
		for i, s := range w.Shards {
			loads[i] = 400 * random.ExpFloat64()
			if s.Nodes[0] == 1 {
				loads[i] *= 3
			}
		}
		measure := func() {
			for i := range w.Shards {
				w.Shards[i].Load = loads[i] * (0.9 + 0.2*random.Float64())
			}
			w.settle(always)
		}
		measure()
		byNode, total := map[cluster.NodeID]float64{}, 0.0
		for _, s := range w.Shards {
			byNode[s.Nodes[0]] += s.Load
			total += s.Load
		}
		require.Less(t, byNode[1], 1.5*total/float64(len(w.Nodes)))
		require.Zero(t, w.moved)

		// Noise may tip a node that is at the edge, but no shard goes back.
		left := map[[2]int]bool{}
		for range 20 {
			before := slices.Clone(w.Shards)
			measure()
			for i, s := range w.Shards {
				require.False(t, left[[2]int{i, int(s.Owner)}], "shard %d went back", i)
				left[[2]int{i, int(before[i].Owner)}] = s.Owner != before[i].Owner
			}
		}
	})
}

func TestSeats(t *testing.T) {
	nodes := []cluster.Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "a"}, {ID: 3, Zone: "b"}, {ID: 4, Zone: "b"}, {ID: 5, Zone: "c"}}
	require.Equal(t, []cluster.NodeID{1, 3, 5}, Seats(nodes, nil, 3))
	require.Equal(t, []cluster.NodeID{2, 4, 5}, Seats(nodes, []cluster.NodeID{2, 4, 5}, 3))
	require.Equal(t, []cluster.NodeID{1, 4, 5}, Seats(nodes, []cluster.NodeID{1, 2, 4}, 3))
	require.Equal(t, []cluster.NodeID{1, 2}, Seats(nodes[:2], nil, 3))
}

func TestDrainOfTwoZonesNodesCrowdsNeither(t *testing.T) {
	for _, status := range []Status{Up, Down} {
		w := newWorld(t, inTurn(3, 3), 24, 3)
		w.add(0, 1, 2)
		w.Nodes[0].Status, w.Nodes[1].Status, w.Nodes[3].Status = Leaving, Leaving, status
		for !w.step(always) {
			for _, s := range w.Shards {
				zones := map[string]bool{}
				for _, id := range s.Nodes {
					zones[w.Nodes[id-1].Zone] = true
				}
				require.Len(t, zones, 3, "%v", s.Nodes)
			}
		}
		held, _ := w.counts()
		require.Equal(t, 24, held[4])
	}
}

func TestDeadReplicaIsReplacedWhereverThereIsANode(t *testing.T) {
	w := newWorld(t, inTurn(5, 3), 1, 3)
	w.Nodes[0].Status, w.Nodes[1].Status, w.Nodes[3].Status = Leaving, Leaving, Down
	w.Shards[0] = Shard{Nodes: []cluster.NodeID{3, 1, 2}, Owner: 3, Missing: []cluster.NodeID{1}}
	require.Equal(t, []Change{{Nodes: []cluster.NodeID{3, 5, 2}}}, Next(w.View))
}
