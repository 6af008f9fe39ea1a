package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func (w *world) requireAsSet() {
	l := newLayout(w.View)
	for i, s := range w.Shards {
		require.Len(w.t, s.Nodes, w.Replicas)
		require.True(w.t, w.OwnerZones.Has(w.Nodes[s.Nodes[0]-1].Zone), "shard %d is on %v", i, s.Nodes)
		require.False(w.t, slices.ContainsFunc(s.Nodes, func(id cluster.NodeID) bool { return l.crowded(&s, id) }), "shard %d is on %v", i, s.Nodes)
	}
}

func TestOwnersKeepToTheirZonesEvenlyAndNothingIsCopied(t *testing.T) {
	w := newWorldWith(t, inTurn(9, 3), cluster.Settings{Shards: 600, Replicas: 3, OwnerZones: "0,1"})
	require.Empty(t, Next(w.View))
	for _, zones := range []cluster.Zones{"0,1", "2", "1,2", ""} {
		w.OwnerZones = zones
		w.settle(always)
		w.requireAsSet()
		_, owned := w.counts()
		owned = slices.DeleteFunc(owned, func(n int) bool { return n == 0 })
		require.Len(t, owned, 3*(1+(len(zones.Names())+2)%3))
		require.LessOrEqual(t, slices.Max(owned), slices.Min(owned)*5/4, "%v", owned)
	}
	require.Zero(t, w.moved)
}

func TestOwnersGoToTheirZonesWhileANodeIsDown(t *testing.T) {
	w := newWorld(t, inTurn(3, 3), 60, 3)
	w.OwnerZones, w.Nodes[0].Status = "0,1", Down
	w.settle(always)
	_, owned := w.counts()
	require.Equal(t, []int{20, 40, 0}, owned)
}

func TestReplicasGoFromThreeToFiveAndBack(t *testing.T) {
	w := newWorld(t, inTurn(6, 3), 240, 3)
	for _, w.Replicas = range []int{5, 3} {
		w.settle(always)
		w.requireAsSet()
		held, _ := w.counts()
		w.requireEven(held, 0.06)
	}
	require.Less(t, w.moved, 2*240*105/100)
}

func TestNoSoundReplicaIsDroppedWhileAnotherIsDown(t *testing.T) {
	w := newWorld(t, inTurn(5, 3), 30, 5)
	w.Replicas, w.Nodes[2].Status = 3, Down
	require.Empty(t, Next(w.View))
	w.Nodes[2].Status, w.Nodes[3].Status = Up, Down
	w.settle(always)
	w.requireAsSet()
	held, _ := w.counts()
	require.Zero(t, held[3])
}

func TestAnyChangesOfSettingsComeToAnEnd(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		zones := 1 + random.IntN(5)
		w := newWorld(t, inTurn(5+random.IntN(8), zones), 1+random.IntN(60), 3)
		sometimes := func() bool { return random.IntN(2) == 0 }
		for range 5 {
			w.Replicas, w.OwnerZones = 1+random.IntN(5), cluster.Zones(fmt.Sprint(random.IntN(zones)))
			for range random.IntN(10) {
				w.step(sometimes)
			}
		}
		w.settle(sometimes)
		w.requireAsSet()
	}
}
