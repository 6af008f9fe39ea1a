package balancer

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// joined returns the joining nodes that have come to vote in a shard. If no shard is about to be placed, it adds those that run and were given none.
func joined(seen *survey.Survey, atRest bool) (nodes []cluster.NodeID) {
	placed := seen.Map.Placed()
	for _, n := range seen.Map.Nodes {
		votes := func(shard survey.Shard) bool { return slices.Contains(shard.Voters, n.ID) }
		if n.Joining && (slices.ContainsFunc(seen.Shards, votes) || atRest && !placed[n.ID] && seen.Answered(n.ID)) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}
