package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestALoneNodeCanDrainAJoinerThatDied(t *testing.T) {
	m := &cluster.Map{
		Settings: cluster.Settings{Replicas: 3}, Nodes: []cluster.Node{{ID: 1}, {ID: 2, Draining: true}},
		Placements: []cluster.Placement{{Nodes: []cluster.NodeID{1}}},
	}
	dead := func(node cluster.NodeID) bool { return node == 2 }
	require.NoError(t, checkEnoughStay(m, dead))
	m.Nodes[0].Draining = true
	require.ErrorContains(t, checkEnoughStay(m, dead), "would leave 0 nodes")
}
