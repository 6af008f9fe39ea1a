package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func mean(counts []int) float64 {
	sum := 0
	for _, count := range counts {
		sum += count
	}
	return float64(sum) / float64(len(counts))
}

func TestABatchOfNewcomersAddsNoPeers(t *testing.T) {
	for _, zones := range []int{1, 3} {
		random := rand.New(rand.NewPCG(1, 2))
		w := newWorld(t, inTurn(30, zones), 1000, 3)
		for _, batch := range []int{9, 12, 30} {
			w.moved = 0
			w.add(inTurn(batch, zones)...)
			w.settle(func() bool { return random.IntN(2) == 0 })
			held, owned := w.counts()
			w.requireEven(held, 0.1)
			w.requireEven(owned, 0.15)
			require.LessOrEqual(t, w.moved, 3000*batch/len(w.Nodes)*21/20)
			require.Less(t, mean(w.peers()), 7.0, "%d zones: %v", zones, w.peers())
			require.GreaterOrEqual(t, w.peers()[0], 4, "a dead node's work would fall on too few")
		}
	}
}

func TestBatchesEndWellWhateverFailsMeanwhile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.IntRange(1, 4).Draw(t, "zones")
		w := newWorld(t, inTurn(rapid.IntRange(9, 14).Draw(t, "nodes"), zones), rapid.IntRange(20, 120).Draw(t, "shards"), 3)
		w.MovesPerNode = rapid.IntRange(2, 8).Draw(t, "limit")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		sometimes := func() bool { return random.IntN(2) == 0 }
		w.add(rapid.SliceOfN(rapid.IntRange(0, zones-1), 9, 14).Draw(t, "newcomers")...)
		for range rapid.IntRange(0, 6).Draw(t, "faults") {
			w.step(sometimes)
			w.Nodes[random.IntN(len(w.Nodes))].Status = Status(random.IntN(3))
		}
		w.settle(sometimes)
		for i, n := range w.Nodes {
			if n.Status == Down {
				w.Nodes[i].Status = Up
			}
		}
		w.settle(sometimes)
		w.requireGoodLayout()
	})
}

func TestNewcomersAreFilledWhileANodeIsDown(t *testing.T) {
	for _, batch := range []int{3, 9} {
		w := newWorld(t, inTurn(30, 3), 1000, 3)
		w.Nodes[0].Status = Down
		w.add(inTurn(batch, 3)...)
		before := slices.Clone(w.Shards)
		w.settle(always)
		held, _ := w.counts()
		require.Greater(t, float64(slices.Min(held)), 0.85*mean(held), "%v", held)
		for i, s := range before {
			if slices.Contains(s.Nodes, 1) {
				require.ElementsMatch(t, s.Nodes, w.Shards[i].Nodes, "a shard that is short of a replica was moved")
			}
		}
	}
}

// fail takes a node down, and deals its shards to their other replicas in turn.
func (w *world) fail(id cluster.NodeID) {
	w.Nodes[id-1].Status = Down
	inherited := map[cluster.NodeID]int{}
	for i, s := range w.Shards {
		if s.Owner == id {
			w.Shards[i].Owner = slices.MinFunc(s.Nodes[1:], func(a, b cluster.NodeID) int { return inherited[a] - inherited[b] })
			inherited[w.Shards[i].Owner]++
		}
	}
}

func TestLoadIsEvenedWhileANodeIsDown(t *testing.T) {
	w := newWorld(t, inTurn(12, 3), 600, 3)
	for i, s := range w.Shards {
		w.Shards[i].Load = 100 * (1 + 2*bit(s.Owner == 5))
	}
	w.fail(1)
	w.settle(always)
	loads := make([]int, len(w.Nodes))
	for _, s := range w.Shards {
		loads[s.Owner-1] += int(s.Load)
	}
	require.Less(t, float64(slices.Max(loads)), 1.4*mean(loads[1:]), "%v", loads)
	require.Zero(t, w.moved)
}

func TestARestartMovesNothingUnderAnEvenLoad(t *testing.T) {
	for _, nodes := range []int{3, 6, 30} {
		for _, load := range []float64{0, 100} {
			w := newWorld(t, inTurn(nodes, 3), 2000, 3)
			for i := range w.Shards {
				w.Shards[i].Load = load
			}
			w.fail(1)
			require.Empty(t, Next(w.View), "%d nodes, load %v", nodes, load)
		}
	}
}

// BenchmarkChange reports the longest plan while a cluster of three zones settles after a change.
func BenchmarkChange(b *testing.B) {
	changes := []struct {
		name string
		make func(w *world)
	}{
		{"grow", func(w *world) { w.add(inTurn(len(w.Nodes)*3/10, 3)...) }},
		{"grow-one-zone", func(w *world) { w.add(inTurn(len(w.Nodes)/10, 1)...) }},
		{"grow-by-six", func(w *world) { w.add(inTurn(6, 3)...) }},
		{"drain", func(w *world) {
			for i := range len(w.Nodes) * 3 / 10 {
				w.Nodes[i].Status = Leaving
			}
		}},
	}
	for _, size := range []struct{ nodes, shards int }{{30, 2000}, {120, 2000}, {120, 16000}, {1000, 16000}} {
		for _, change := range changes {
			b.Run(fmt.Sprintf("%d-nodes/%d-shards/%s", size.nodes, size.shards, change.name), func(b *testing.B) {
				for b.Loop() {
					w := newWorld(b, inTurn(size.nodes, 3), size.shards, 3)
					w.MovesPerNode = 16
					change.make(w)
					var longest time.Duration
					for done := false; !done; {
						began := time.Now()
						done = w.step(always)
						longest = max(longest, time.Since(began))
					}
					b.ReportMetric(longest.Seconds(), "s/longest-plan")
					b.ReportMetric(float64(w.moved), "copies")
					b.ReportMetric(mean(w.peers()), "peers")
					b.ReportMetric(float64(slices.Max(w.peers())), "most-peers")
				}
			})
		}
	}
}
