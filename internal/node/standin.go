package node

// A node that searches its store, or that has a stopped shard, serves clients but gives no all-clear. Kubernetes has one
// readiness both for its load balancer and for whoever takes the next pod away. So such a node's pod is ready only as a
// stand-in, while under half of its group are otherwise. Clients then find nodes after a start of all, and beside stopped shards.

import (
	"context"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// groupSize bounds the nodes that stand in for each other, and so the reports that each asks for.
const groupSize = 8

// asStandIn turns the reason of a node that is cluster.Spare into that of a stand-in.
func asStandIn(why error) error { return cluster.TakesTraffic.Because(why.Error()) }

// standIn keeps spared true to the others' reports.
func (n *Node) standIn(ctx context.Context) {
	for pause := timeout.Heartbeat; sleep.For(ctx, pause) == nil; {
		if cluster.ReadinessOf(n.status.Load().ready) != cluster.Spare || !cluster.ReadinessOf(n.Ready()).Serves() {
			n.spared.Store(true)
			continue
		}
		mates := *n.catalog.Map()
		self, _ := mates.NodeNamed(n.config.Catalog.Name)
		mates.Nodes = matesOf(self.ID, mates.Nodes)
		seen := survey.Take(ctx, n.catalog, &mates)
		n.spared.Store(isSpared(self.ID, n.spared.Load(), len(mates.Nodes), seen.Reports))
		pause = surveyPeriod
	}
}

// matesOf returns the other nodes of a node's group. A drained one is nobody's mate, as its pod may be gone for good.
func matesOf(self cluster.NodeID, nodes []cluster.Node) (mates []cluster.Node) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return n.Draining && n.ID != self })
	groups := (len(nodes) + groupSize - 1) / groupSize
	at := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.ID == self })
	for i, n := range nodes {
		if i != at && i%groups == at%groups {
			mates = append(mates, n)
		}
	}
	return mates
}

// isSpared reports whether half of a group take traffic without this node. Of those that could stand in, the lowest ids go first,
// but none joins a stand-in that has begun: both would then be ready for a moment.
func isSpared(self cluster.NodeID, wasSpared bool, mates int, reports map[cluster.NodeID]cluster.Report) bool {
	others := 0
	for id, r := range reports {
		goesFirst := id < self && r.Readiness.Serves()
		if goesFirst || r.Readiness >= cluster.TakesTraffic && (wasSpared || !r.Searching) {
			others++
		}
	}
	return 2*others > mates
}
