package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
)

// WithParts is added to a seed of any family, together with InNewestFormat, Upgrading or the like.
// The clients then give their writes parts, from the moment at which the cluster uses the format for that.
const WithParts = InNewestFormat / 2

func hasParts(seed uint64) bool { return seed/WithParts%2 == 1 }

// partLimits has values that those seeds hit.
var partLimits = [limit.Count][]int{
	limit.Locks:      {1, 2},
	limit.HomeLocks:  {1},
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

// startParts picks how many writes have parts. It may hurry the clients, so that writes meet, and shrink the limits on locks.
func (w *world) startParts() {
	if !w.shape.parts {
		return
	}
	w.partChance = pick(w.dice, 0.2, 0.5, 0.9)
	w.shape.think /= pick[time.Duration](w.dice, 1, 4)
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
	// A write with more parts than a shard has room for could never apply.
	for i := range min(pick(w.dice, 1, 1, 2, 4), w.limits.Of(limit.Locks), w.limits.Of(limit.HomeLocks)) {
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
