package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A forced recovery may cost follow-ups, but none may apply twice, and each that it has parted from its write must be listed.

// RecoveredFollowUpSeeds is the first of the seeds that force a recovery while writes have follow-ups, and consumers follow feeds.
const RecoveredFollowUpSeeds = DisasterSeeds + 2*ExpiringSeeds/10

// RecoveredMarks are what those seeds must reach.
var RecoveredMarks = []Mark{FollowUpMissing, FollowUpOrphaned, FollowUpDoubted, FollowUpRedone, CursorRewound, CursorForked}

const (
	FollowUpMissing  Mark = "a follow-up that its target had lost was listed"
	FollowUpOrphaned Mark = "a follow-up whose write was lost was listed"
	FollowUpDoubted  Mark = "a follow-up was listed as in doubt"
	FollowUpRedone   Mark = "a follow-up that its target had lost was done again"
	CursorRewound    Mark = "a reader was told how much of its history a disaster had left"
	CursorForked     Mark = "a recovery kept other events than a reader may have seen"
)

// allFollowUps returns them in an order that a seed fixes.
func (w *world) allFollowUps() (all []*followUp) {
	for _, text := range slices.Sorted(maps.Keys(w.followUps)) {
		all = append(all, w.followUps[text])
	}
	return all
}

// unsettle forgets what a shard has done and listed, before its new ledger is filled.
func (w *world) unsettle(l *ledger) {
	for _, f := range w.followUps {
		if w.ledgerOf(f.then.Key) == l && f.done != nil {
			f.done, f.wasDone = nil, true
		}
		if w.ledgerOf(f.of.request.Key) == l {
			f.doubted = false
		}
	}
}

// resettle leaves as owed only what must still be delivered, once a recovered shard's ledger is filled.
func (w *world) resettle(l, was *ledger) {
	l.foundedAt = w.frontier()
	l.books.mayClear = max(l.books.mayClear, was.books.mayClear)
	for _, source := range w.ledgers {
		for target, owed := range source.books.owed {
			source.books.owed[target] = slices.DeleteFunc(owed, func(f *followUp) bool { return f.done != nil || f.wasDone || f.doubted })
		}
	}
}

// survives reports whether the shard of f's write has that as applied.
func (f *followUp) survives() bool {
	return f.of.recorded != nil && f.of.recorded.answer.Outcome == api.Outcome_APPLIED
}

// excused reports whether f may be done though it is not its turn. Its target may have lost it, or have decided it before its source was recovered.
func (w *world) excused(f *followUp, e *loggedEntry) bool {
	if f.wasDone && w.gapOf(f, true) == nil {
		w.reach(FollowUpRedone)
		return true
	}
	source, target := w.ledgerOf(f.of.request.Key), w.ledgerOf(f.then.Key)
	if f.wasDone || f.committedAs == 0 || !source.recovered || e.times.Time > source.foundedAt {
		return false
	}
	f.doneAs = f.committedAs
	line := f.lineTo(target.shard)
	source.books.owed[line] = slices.DeleteFunc(source.books.owed[line], func(other *followUp) bool { return other == f })
	return true
}

// gapOf returns the listed gap that has f, as it was done.
func (w *world) gapOf(f *followUp, lostByTarget bool) *api.FollowUpGap {
	source, target := w.ledgerOf(f.of.request.Key), w.ledgerOf(f.then.Key)
	list := source.books.refused
	if lostByTarget {
		list = target.books.refused
	}
	for _, listed := range list {
		gap := listed.Gap
		if gap != nil && gap.LostByTarget == lostByTarget && gap.Source == source.shard && gap.Target == target.shard &&
			gap.Parts == (f.part != nil) && gap.After < f.doneAs && f.doneAs <= gap.Through {
			return gap
		}
	}
	return nil
}

// recordLoss takes a gap, or a follow-up in doubt.
func (w *world) recordLoss(l *ledger, e *loggedEntry, listed *api.RefusedFollowUp) {
	w.logf("shard %d entry %d lists %v", l.shard, e.index, listed)
	if !l.recovered {
		w.violate(LossesListed, "shard %d has lost nothing, and lists %v", l.shard, listed)
	}
	if !listed.InDoubt {
		return
	}
	f := w.named(listed.FollowUp)
	if !f.survives() || f.doubted || f.of.recorded.entry.index != 0 || idOf(f.of.request) != (writeID{listed.Client, listed.Seq}) {
		w.violate(LossesListed, "%v is in no doubt, and is listed as %v", f, listed)
	}
	w.reach(FollowUpDoubted)
	target := f.lineTo(w.ledgerOf(f.then.Key).shard)
	f.doubted, l.books.owed[target] = true, slices.DeleteFunc(l.books.owed[target], func(other *followUp) bool { return other == f })
}

// reconcileAll plays the last step of the operator's recovery.
func (w *world) reconcileAll() {
	for _, source := range w.ledgers {
		request := &api.RefusedRequest{Shard: source.shard}
		for _, target := range w.ledgers {
			if source.recovered || target.recovered {
				request.Reconcile = append(request.Reconcile, target.shard)
			}
		}
		agreed, askAt := len(request.Reconcile) == 0, w.now
		w.await(mendTime, func() error {
			if agreed {
				return nil
			}
			if w.now >= askAt {
				askAt = w.now + 2*time.Second
				w.operate(request, func(*api.RefusedPage) { agreed = true })
			}
			return errors.New("a shard has not reconciled its follow-ups")
		})
	}
}

// checkLossesListed demands that the lists have each follow-up that lacks its write or its effect, and count them rightly.
func (w *world) checkLossesListed() {
	counts := map[*api.FollowUpGap]uint32{}
	for _, f := range w.allFollowUps() {
		missing, orphaned := w.gapOf(f, true), w.gapOf(f, false)
		switch {
		case f.of.traceless && f.done != nil:
			w.violate(TrueRefusals, "%v is done, and its write was said to have left no trace", f)
		case f.doubted:
		case f.survives() && f.done == nil && f.wasDone && missing == nil:
			w.violate(LossesListed, "%v was lost by its target, and is not listed", f)
		case !f.survives() && f.done != nil && orphaned == nil:
			w.violate(LossesListed, "%v is done, its write is lost, and it is not listed", f)
		}
		if missing != nil && f.done == nil {
			w.reach(FollowUpMissing)
			counts[missing]++
		}
		if orphaned != nil && f.done != nil && (!f.survives() || f.doubted) {
			w.reach(FollowUpOrphaned)
			counts[orphaned]++
		}
	}
	for _, l := range w.ledgers {
		for _, listed := range l.books.refused {
			// A gap in the second line also counts releases, which the books do not follow.
			if gap := listed.Gap; gap != nil && (gap.Count < counts[gap] || gap.Count > counts[gap] && !gap.Parts) {
				w.violate(LossesListed, "shard %d lists %v, which has %d follow-ups", l.shard, gap, counts[gap])
			}
		}
	}
}
