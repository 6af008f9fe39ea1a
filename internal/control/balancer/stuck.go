package balancer

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// A node whose disk has stalled still answers, but leaves its shards as short as a dead one does.
// Only its own word counts. That it is not ready, or behind, may be a link's fault or a peer's, and emptying it would mend neither.
// Nor does a lack of room count, as the others may have no more: journal/bugs/one-full-node-fills-the-others.md.

// stuckNodes returns those that have blamed their disks for as long as a node may be silent.
func (j *judge) stuckNodes(now time.Time, seen *survey.Survey) (stuck []cluster.NodeID) {
	lacking, stuckSince := lackingReplicas(seen), map[cluster.NodeID]time.Time{}
	for _, n := range seen.Map.Nodes {
		report, answered := seen.Reports[n.ID]
		since, was := j.stuckSince[n.ID]
		switch {
		case answered && !report.DiskStuck:
		case was && now.Sub(since) >= j.cfg.ReplaceAfter:
			// It lacks nothing once its replicas have moved away, which is no cure.
			stuckSince[n.ID] = since
			if answered {
				stuck = append(stuck, n.ID)
			}
		case !lacking[n.ID]:
		case was:
			stuckSince[n.ID] = since
		case answered:
			stuckSince[n.ID] = now
		}
	}
	j.stuckSince = stuckSince
	return stuck
}

// lackingReplicas returns the nodes on which some shard's owner has no replica that counts, and should.
func lackingReplicas(seen *survey.Survey) map[cluster.NodeID]bool {
	lacking := map[cluster.NodeID]bool{}
	for shard := range seen.Shards {
		for _, id := range slices.Concat(seen.Missing(shard), seen.Arriving(shard)) {
			lacking[id] = true
		}
	}
	return lacking
}
