package followup

import (
	"slices"

	"github.com/parcelwise/waybill/api"
)

// A target's mark is foreign if it is not what the source's own follow-ups lead to. The source has then been
// recovered, and the target has done some that it has lost. These methods end a delivery that was answered so.

// Reconcile has a target asked for its mark, though nothing may be queued for it.
func (q *Queue) Reconcile(target uint32) {
	l := q.line(target)
	l.unreconciled, l.asked = true, false
	q.wake(l)
}

// Reconciled reports whether the target has agreed with the source since Reconcile was last called.
func (q *Queue) Reconciled(target uint32) bool {
	l := q.lines[target]
	return l == nil || !l.unreconciled
}

// Doubtful counts the follow-ups at the start of a line that may be in a foreign mark, or may not. Their writes may never
// have committed, and have been sent again and applied in entries that are lost. FirstTerm is the generation's.
//
// Later generations take no old id. Nor is there a doubt about the term of the mark, as one owner made one log.
func (q *Queue) Doubtful(target uint32, foreign Mark, firstTerm uint64) int {
	for i, item := range slices.Backward(q.lines[target].items) {
		if item.Term < firstTerm && item.Term != foreign.Term {
			return i + 1
		}
	}
	return 0
}

// Withdraw removes the first of a line. The caller must list it, and log its slot as blank and the state, in one entry.
func (q *Queue) Withdraw(target uint32) (slot uint32) {
	slot = q.shift(q.lines[target])
	q.release([]uint32{slot})
	return slot
}

// Adopt goes on from a foreign mark, once nothing is doubtful. The caller must list the gap, and log the receipt, in one entry.
func (q *Queue) Adopt(d *api.Delivery, foreign Mark) *api.FollowUpGap {
	l, ours := q.lines[LineTo(d)], q.marks[LineTo(d)]
	for len(l.items) > 0 && l.items[0].Term == foreign.Term && l.items[0].Number <= foreign.Number {
		// The gap still starts before these. After two recoveries, what is lost may be there.
		ours.Count++
		q.spent = append(q.spent, spent{slot: q.shift(l)})
	}
	q.marks[l.target] = foreign
	return ours.Gap(foreign, d)
}

// Rest ends the delivery. The caller must not Retry until what it has logged has committed.
func (q *Queue) Rest(target uint32) {
	l := q.lines[target]
	l.failing, q.resting = false, append(q.resting, l)
}
