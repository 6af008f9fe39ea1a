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

// endJoins takes the nodes whose joins should end. In format 10 those are first admitted, and joined only once half of the
// established nodes have that map. Until then those may be telling the time without them: see clock/joiners.go.
func endJoins(seen *survey.Survey, due []cluster.NodeID) (admitted, joined []cluster.NodeID) {
	if !seen.Map.Formats.Uses(cluster.Format10) {
		return nil, due
	}
	for _, n := range seen.Map.Nodes {
		if n.Admitted {
			joined = append(joined, n.ID)
		}
	}
	if len(joined) == 0 {
		return due, nil
	}
	lead := 0
	for _, n := range seen.Map.Present(0) {
		switch {
		case n.Joining:
		case seen.Reports[n.ID].Revision >= seen.Map.Revision:
			lead++
		default:
			lead--
		}
	}
	if lead < 0 {
		return nil, nil
	}
	return nil, joined
}
