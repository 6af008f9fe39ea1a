package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

type ids = []cluster.NodeID

// turnedAwayBy4 has one shard on its way from node 3 to node 4, which has no room.
func turnedAwayBy4(nodes int) View {
	v := View{Replicas: 3, MovesPerNode: 1, Full: map[cluster.NodeID]bool{4: true}}
	for i := range nodes {
		v.Nodes = append(v.Nodes, Node{ID: cluster.NodeID(i + 1)})
	}
	v.Shards = []Shard{{Nodes: ids{1, 2, 4}, Owner: 1, Moving: true, Arriving: ids{4}, NoRoom: ids{4}, Departing: ids{3}}}
	return v
}

func TestMoveThatDoesNotFitIsCalledOffOrGoesElsewhereOrWaits(t *testing.T) {
	v := turnedAwayBy4(5)
	require.Equal(t, []Change{{Nodes: ids{1, 2, 3}}}, Next(v))
	v.Nodes[2].Status = Leaving
	require.Equal(t, []Change{{Nodes: ids{1, 2, 5}}}, Next(v))
	v.Full[5] = true
	require.Empty(t, Next(v))
}

func TestMoveThatWaitsForRoomHoldsUpNoRepair(t *testing.T) {
	v := turnedAwayBy4(5)
	v.Nodes[1].Status, v.Nodes[2].Status, v.Full[5] = Leaving, Leaving, true
	require.Equal(t, []Change{{Nodes: ids{1, 5, 4}}}, Next(v))
}

func TestFullNodeKeepsItsReplicasAndIsTheLastToGetMore(t *testing.T) {
	w := newWorld(t, inTurn(5, 1), 60, 3)
	w.add(0)
	w.Full = map[cluster.NodeID]bool{1: true, 6: true}
	w.settle(always)
	held, _ := w.counts()
	require.Equal(t, []int{36, 36, 36, 36, 36, 0}, held)

	w.Full, w.Nodes[4].Status = map[cluster.NodeID]bool{6: true}, Leaving
	w.settle(always)
	held, _ = w.counts()
	require.Equal(t, []int{0, 0}, held[4:])
}
