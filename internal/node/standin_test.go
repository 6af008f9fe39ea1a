package node

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestSearchingNodesTakeTrafficOnlyAsFarAsHalfDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		nodes, reports := make([]cluster.Node, 1+random.IntN(groupSize)), map[cluster.NodeID]cluster.Report{}
		checked := 0
		for i := range nodes {
			nodes[i].ID = cluster.NodeID(i + 1)
			switch random.IntN(4) {
			case 0:
				reports[nodes[i].ID] = cluster.Report{Readiness: cluster.Ready}
				checked++
			case 1:
				reports[nodes[i].ID] = searching(asStandIn(errChecking))
			case 2:
				reports[nodes[i].ID] = searching(errChecking)
			}
		}
		for range len(nodes) {
			for _, i := range random.Perm(len(nodes)) {
				if id := nodes[i].ID; reports[id].Searching {
					was := reports[id].Readiness == cluster.Spare
					delete(reports, id)
					why := asStandIn(errChecking)
					if isSpared(id, was, len(matesOf(id, nodes)), reports) {
						why = errChecking
					}
					reports[id] = searching(why)
				}
			}
		}
		taking := 0
		for _, r := range reports {
			if r.Readiness >= cluster.TakesTraffic {
				taking++
			}
		}
		require.Equal(t, max(checked, min(len(reports), (len(nodes)+1)/2)), taking)
	}
}

func searching(why error) cluster.Report {
	return cluster.Report{Searching: true, Readiness: cluster.ReadinessOf(why), Reason: why.Error()}
}

func TestNoGroupOfALargeClusterIsSmallOrLarge(t *testing.T) {
	var nodes []cluster.Node
	for id := range cluster.NodeID(100) {
		nodes = append(nodes, cluster.Node{ID: id + 1})
		for _, n := range nodes {
			size := len(matesOf(n.ID, nodes)) + 1
			require.True(t, size <= groupSize && size >= min(len(nodes), groupSize/2))
		}
	}
}

func TestNobodyStandsInForDrainedNodes(t *testing.T) {
	nodes := []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Draining: true}, {ID: 5, Draining: true}}
	reports := map[cluster.NodeID]cluster.Report{2: {Readiness: cluster.Ready}, 3: {Readiness: cluster.Ready}}
	require.True(t, isSpared(1, true, len(matesOf(1, nodes)), reports))
	require.Equal(t, nodes[:3], matesOf(4, nodes))
}
