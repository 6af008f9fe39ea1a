package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// TestRandomAgainstCopysets prints the table in journal/placement.md:
// 2,000 shards with 3 replicas, on 120 nodes in 3 zones.
func TestRandomAgainstCopysets(t *testing.T) {
	const nodes, zones = 120, 3
	random := rand.New(rand.NewPCG(1, 2))
	laidOut := func(pick func(shard, zone int) int) *world {
		w := newWorld(t, inTurn(nodes, zones), 2000, 3)
		for i := range w.Shards {
			var set []cluster.NodeID
			for zone := range zones {
				set = append(set, cluster.NodeID(1+zone+zones*pick(i, zone)))
			}
			w.Shards[i].Nodes = set
		}
		return w
	}
	scattered := describe(t, "random", laidOut(func(int, int) int { return random.IntN(nodes / zones) }))
	describe(t, "fixed triples", laidOut(func(shard, _ int) int { return shard % (nodes / zones) }))
	w := newWorld(t, inTurn(nodes, zones), 2000, 3)
	require.Less(t, describe(t, "copysets", w), scattered/5)

	// Wear: each time, a node is lost and repaired from the rest before a new one joins.
	for range 30 {
		i := random.IntN(len(w.Nodes))
		for w.Nodes[i].Status == Leaving {
			i = random.IntN(len(w.Nodes))
		}
		w.Nodes[i].Status = Leaving
		w.settle(always)
		w.add(int(w.Nodes[i].Zone[0] - '0'))
		w.settle(always)
	}
	require.Less(t, describe(t, "copysets, 30 replaced", w), scattered)
}

// describe logs a layout's figures, and returns the chance that two nodes
// failing together cost some shard its majority.
func describe(t *testing.T, name string, w *world) float64 {
	held, _ := w.counts()
	held = slices.DeleteFunc(held, func(n int) bool { return n == 0 })
	peers := w.peers()
	pairs := mean(peers) * float64(len(peers)) / 2
	chance := pairs / float64(len(held)*(len(held)-1)/2)
	t.Logf("%-22s replicas %d-%d, peers median %d most %d, two failures stop a shard %.1f%%, and then %.1f shards",
		name, slices.Min(held), slices.Max(held), peers[len(peers)/2], slices.Max(peers),
		100*chance, float64(3*len(w.Shards))/pairs)
	return chance
}

func BenchmarkFound1000Nodes(b *testing.B) {
	for b.Loop() {
		newWorld(b, inTurn(1000, 3), 2000, 3)
	}
}

func BenchmarkNextWhenEven(b *testing.B) {
	w := newWorld(b, inTurn(120, 3), 2000, 3)
	for b.Loop() {
		Next(w.View)
	}
}
