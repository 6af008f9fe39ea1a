package balancer

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// A node whose disk has stalled or is full still answers, but leaves its shards as short as a dead one does.

// stall is a time in which a node has been neither catching up, nor ready and with room for what it lacks.
type stall struct {
	since time.Time
	// lacks is the fewest replicas that it has lacked since.
	lacks int
}

// stuckNodes returns those that have stalled for as long as a node may be silent.
func (j *judge) stuckNodes(now time.Time, seen *survey.Survey) (stuck []cluster.NodeID) {
	lacking, stalls := lackingReplicas(seen), map[cluster.NodeID]stall{}
	for _, n := range seen.Map.Nodes {
		report, answered := seen.Reports[n.ID]
		was, stalled := j.stalls[n.ID]
		overdue, lacks := stalled && now.Sub(was.since) >= j.cfg.ReplaceAfter, lacking[n.ID]
		switch {
		case report.Ready && !report.NoRoom, len(report.Waits) > 0, seen.Map.Fenced(seen.Now()):
			// It works, or the cause is elsewhere.
		case overdue:
			// It lacks ever fewer as they move away, which is no progress.
			stalls[n.ID] = was
			if answered {
				stuck = append(stuck, n.ID)
			}
		case report.Receiving, lacks == 0:
		case stalled && (lacks >= was.lacks || !answered):
			stalls[n.ID] = was
		case answered:
			stalls[n.ID] = stall{since: now, lacks: lacks}
		}
	}
	j.stalls = stalls
	return stuck
}

// lackingReplicas counts, for each node, the shards whose owners have no replica there that counts, and should.
func lackingReplicas(seen *survey.Survey) map[cluster.NodeID]int {
	lacking := map[cluster.NodeID]int{}
	for shard := range seen.Shards {
		nodes := slices.Concat(seen.Missing(shard), seen.Arriving(shard))
		slices.Sort(nodes)
		for _, id := range slices.Compact(nodes) {
			lacking[id]++
		}
	}
	return lacking
}
