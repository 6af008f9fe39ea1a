package balancer

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// absence is the silence of one node.
type absence struct {
	// since is when it began, and waitFrom when the wait for the node last did.
	since, waitFrom time.Time
}

// noteAbsences starts the wait for a silent node afresh when another returns that was away for at least half as long.
// They may well have had one cause, such as a zone's power, and then the rest are about to follow. Their replicas would
// otherwise all be given to the first that is back. A node that comes and goes can't put a replacement off for long.
func (j *judge) noteAbsences(now time.Time, seen *survey.Survey) {
	var longestEnded time.Duration
	for id, a := range j.absent {
		if seen.Answered(id) {
			longestEnded = max(longestEnded, now.Sub(a.since))
		}
	}
	absent := map[cluster.NodeID]absence{}
	for _, n := range seen.Map.Nodes {
		a, was := j.absent[n.ID]
		switch {
		case seen.Answered(n.ID):
			continue
		case !was:
			a = absence{since: now, waitFrom: now}
		case longestEnded > 0 && 2*longestEnded >= now.Sub(a.since):
			a.waitFrom = now
		}
		absent[n.ID] = a
	}
	j.absent = absent
}

// silence reports whether a node is silent, and whether it has been waited for long enough.
func (j *judge) silence(now time.Time, id cluster.NodeID) (silent, overdue bool) {
	a, silent := j.absent[id]
	return silent, silent && now.Sub(a.waitFrom) >= j.cfg.ReplaceAfter
}
