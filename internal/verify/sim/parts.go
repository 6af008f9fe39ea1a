package sim

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
)

// The clients of a seed of any family give their writes parts, if one of these is added to it.
const (
	// WithParts founds the cluster with cluster.NewestFormat.
	WithParts = 3 * InNewestFormat
	// UpgradingToParts finalizes an upgrade in the middle of the faults. The clients use parts from then on.
	UpgradingToParts = 4 * InNewestFormat
)

// mostParts is how many a simulated write has at most.
const mostParts = 3

// partLimits has values that those seeds hit. Each leaves room for one write.
var partLimits = [limit.Count][]int{
	limit.Locks:      {mostParts},
	limit.HomeLocks:  {mostParts},
	limit.AsideCalls: {3, 6},
}

// What only those seeds reach.
const (
	PartApplied      Mark = "a part applied"
	PartFailed       Mark = "a part's condition failed its write"
	LockReleased     Mark = "a lock was released"
	ToldLocked       Mark = "LOCKED"
	ReadAwaitedPart  Mark = "a read arrived between a write's decision and its part's commit"
	PartPastDeadline Mark = "a part was committed after its record's deadline"
	PartRestored     Mark = "a restore found the commit of a part still queued"
	LockRestored     Mark = "a restore found a lock"
	PartTorn         Mark = "a commit that had lost its lock was listed"
)

// PartMarks are what they must reach without a disaster.
var PartMarks = append(limitMarks(&partLimits), PartApplied, PartFailed, LockReleased, ToldLocked, ReadAwaitedPart, PartPastDeadline)

// PartDisasterMarks are what they must reach with restores and recoveries.
var PartDisasterMarks = []Mark{PartRestored, LockRestored, PartTorn}

// startParts picks how many writes have parts, and may shrink the limits on locks.
func (w *world) startParts() {
	if w.shape.format < formatPlanOf(WithParts) {
		return
	}
	w.partChance = pick(w.dice, 0.2, 0.5, 0.9)
	share := pick(w.dice, 0, 0, 0.5)
	for name, values := range partLimits {
		if values != nil && w.dice.chance(share) {
			w.limits.Set(limit.Name(name), pick(w.dice, values...))
		}
	}
}

// addParts may give a draft some. Like a write, each counts itself, appends a text of its own and may have a condition.
func (w *world) addParts(wr *write) *write {
	if !w.dice.chance(w.partChance) || !w.layout().Formats.Uses(cluster.Format9) {
		return wr
	}
	taken := []string{wr.request.Key}
	for i := range pick(w.dice, 1, 1, 2, mostParts) {
		text, key := fmt.Sprintf("%v&%d", wr, i), pick(w.dice, w.keys...)
		ops := w.countingOps(key, text)
		if w.usesFeed() {
			key = pick(w.dice, feedKeys...)
			ops = append(ops[:1], w.trimOp(key, historyField))
		}
		if slices.Contains(taken, key) {
			continue
		}
		l := w.ledgerOf(key)
		w.followUps[text] = &followUp{
			text: text, of: wr, then: &api.FollowUp{Key: key, Ops: ops},
			part: &part{index: len(wr.request.With), draftedIn: l, draftedAt: l.written},
		}
		taken, wr.request.With = append(taken, key), append(wr.request.With, &api.Part{Key: key, Ops: ops})
	}
	return wr
}

// partsOf returns a write's parts, in their order.
func (w *world) partsOf(wr *write) (parts []*followUp) {
	for _, p := range wr.request.With {
		parts = append(parts, w.followUps[p.Ops[0].GetAppend().Event])
	}
	return parts
}
