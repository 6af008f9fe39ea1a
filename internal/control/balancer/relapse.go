package balancer

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/placement"
)

// A node whose disk is too small or too slow for its share is ready once it is empty, and stuck again once it
// has that share back. Only a try tells whether it has been mended, so each one that fails puts the next off for longer.

// maxRest bounds the wait, in multiples of ReplaceAfter. By default that is nearly a day.
const maxRest = 256

// relapse is what is remembered of a node that was replaced for being stuck.
type relapse struct {
	// stall is when its latest one began, and stuckAt when it was last seen in that.
	stall, stuckAt time.Time
	// rest is how long it is then kept empty. It is 0 after the first time.
	rest time.Duration
}

// noteReplaced is for a stuck node that is leaving.
func (j *judge) noteReplaced(now time.Time, id cluster.NodeID) {
	r, before := j.relapses[id]
	if stall := j.stuckSince[id]; before && !r.stall.Equal(stall) {
		r.rest = min(4*max(r.rest, j.cfg.ReplaceAfter), maxRest*j.cfg.ReplaceAfter)
	}
	r.stall, r.stuckAt = j.stuckSince[id], now
	j.relapses[id] = r
}

// restRelapsed has such nodes go on leaving, as far as the others can do without them.
func (j *judge) restRelapsed(now time.Time, nodes []placement.Node, replicas int) {
	for id, r := range j.relapses {
		if now.Sub(r.stuckAt) > r.rest+maxRest*j.cfg.ReplaceAfter {
			delete(j.relapses, id)
		}
	}
	staying := len(slices.DeleteFunc(slices.Clone(nodes), func(n placement.Node) bool { return n.Status == placement.Leaving }))
	// If many relapse, the load is the likelier cause, and fewer nodes would make that worse.
	spare := min(staying-replicas, max(1, len(nodes)/4))
	for i, n := range nodes {
		if r, ok := j.relapses[n.ID]; ok && spare > 0 && n.Status != placement.Leaving && now.Sub(r.stuckAt) < r.rest {
			nodes[i].Status = placement.Leaving
			spare--
		}
	}
}
