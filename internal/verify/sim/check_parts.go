package sim

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// The commit of a part travels as a follow-up does. So the books treat it as one in a line of its own, and
// demand the same of it: once, in order, whole in every cut, and listed if a recovery loses it. This file demands
// the rest of a write with parts: that it takes effect at one moment, which is when its decision commits.

// The promises about writes with parts.
const (
	AllOrNothing Property = "a write and its parts take effect at one moment, with the results that its client is told"
	LocksHold    Property = "a locked record changes only by the commit of its lock"
)

// part is what the books know of a part, besides what they know of any follow-up.
type part struct {
	index int
	// draftedIn is the ledger of its record when the write was made, and draftedAt is how many changes that ledger had.
	draftedIn *ledger
	draftedAt int
	// results and position are set when it applies.
	results  []*api.Result
	position int
}

// heldLock is a lock in a ledger.
type heldLock struct {
	lock.Lock
	entry, freedBy *loggedEntry
	committed      bool
}

// lineTo returns the number of the line in which f goes to a shard.
func (f *followUp) lineTo(shard uint32) uint32 {
	if f.part != nil {
		return shard | followup.Ends
	}
	return shard
}

// mayBeTorn reports whether a forced recovery may have come between a part and its write. The check of the lists then judges it.
func (w *world) mayBeTorn(f *followUp) bool {
	return w.ledgerOf(f.then.Key).recovered || w.ledgerOf(f.of.request.Key).recovered
}

func (l *ledger) lockOn(key string) *heldLock {
	for _, held := range l.books.locks {
		if held.KeyHash == api.HashOf(key) {
			return held
		}
	}
	return nil
}

// wasLocked reports whether a key had a lock just after the entry with that index.
func (l *ledger) wasLocked(key string, index uint64) bool {
	return slices.ContainsFunc(l.books.allLocks, func(held *heldLock) bool {
		return held.KeyHash == api.HashOf(key) && held.entry.index <= index && (held.freedBy == nil || held.freedBy.index > index)
	})
}

func (held *heldLock) isOf(wr *write) bool {
	return held != nil && held.Seq == wr.request.Seq && held.ClientHash == api.HashOf(wr.request.Client)
}

func (w *world) recordLock(l *ledger, e *loggedEntry, logged *entry.Write) {
	taken, err := lock.Read(logged.Head)
	must(err)
	w.logf("shard %d entry %d has in slot %x the lock %+v", l.shard, e.index, logged.Key[2:], taken)
	old := l.books.locks[string(logged.Key)]
	if taken == nil {
		if delete(l.books.locks, string(logged.Key)); old == nil {
			return
		}
		if old.freedBy = e; !old.committed {
			w.reach(LockReleased)
		}
		return
	}
	for slot, other := range l.books.locks {
		if slot == string(logged.Key) || other.KeyHash == taken.KeyHash {
			w.violate(LocksHold, "shard %d takes a lock whose slot or record has one already", l.shard)
		}
	}
	held := &heldLock{Lock: *taken, entry: e}
	l.books.locks[string(logged.Key)], l.books.allLocks = held, append(l.books.allLocks, held)
}

// checkUnlocked is for any change to a record but the commit of a part.
func (w *world) checkUnlocked(l *ledger, key string, change any) {
	if l.lockOn(key) != nil {
		w.violate(LocksHold, "%v is decided on %s, which is locked", change, key)
	}
}

// oweParts takes a write that applies. Each of its parts must have its lock by then, also by shard time.
func (w *world) oweParts(l *ledger, e *loggedEntry, wr *write) {
	if len(wr.recorded.answer.With) != len(wr.request.With) {
		w.violate(AllOrNothing, "%v is recorded as %v", wr, wr.recorded.answer)
	}
	for _, f := range w.partsOf(wr) {
		target := w.ledgerOf(f.then.Key)
		line := f.lineTo(target.shard)
		l.books.owed[line], l.books.unqueued = append(l.books.owed[line], f), append(l.books.unqueued, f)
		if e.restored() || w.mayBeTorn(f) {
			continue
		}
		switch held := target.lockOn(f.then.Key); {
		case !held.isOf(wr):
			w.violate(AllOrNothing, "%v applies while its %v has no lock", wr, f)
		case held.entry.times.Time > e.times.Time:
			w.violate(WholeCuts, "%v is decided at %d, and its %v is locked at %d", wr, e.times.Time, f, held.entry.times.Time)
		}
		target.books.lastDecided[f.then.Key] = f
	}
}

// checkCommit takes a part that applies, with the answer that the ledger has worked out for it.
func (w *world) checkCommit(l *ledger, e *loggedEntry, f *followUp, answer *api.Answer) {
	w.reach(PartApplied)
	held := l.lockOn(f.then.Key)
	if !held.isOf(f.of) || held.committed || answer.Outcome != api.Outcome_APPLIED {
		w.violate(LocksHold, "%v is committed without its lock, or against its condition", f)
	}
	held.committed, f.part.results, f.part.position = true, answer.Results, l.written
	if e.restored() || w.mayBeTorn(f) {
		return
	}
	if voted := f.of.recorded.answer.With[f.part.index]; !voted.EqualVT(withoutStates(answer.Results)) {
		w.violate(AllOrNothing, "%v has the results %v, and its write has recorded %v", f, answer.Results, voted)
	}
}

func withoutStates(results []*api.Result) *api.PartResults {
	kept := &api.PartResults{Results: slices.Clone(results)}
	for i, result := range results {
		if _, isState := result.Result.(*api.Result_State); isState {
			kept.Results[i] = &api.Result{}
		}
	}
	return kept
}

// checkFailedPart demands that the part's condition has been false, with the answer's value, at some moment since the write was made,
// and after all that the client's earlier writes to the same home have done to that record.
func (w *world) checkFailedPart(e *loggedEntry, wr *write, answer *api.Answer) {
	w.reach(PartFailed)
	f := w.partsOf(wr)[answer.GetFailedPart()]
	l, key := w.ledgerOf(f.then.Key), f.then.Key
	if e.restored() || l != f.part.draftedIn || w.mayBeTorn(f) || isFeed(key) {
		return
	}
	floor := f.part.draftedAt
	for _, id := range w.ledgerOf(wr.request.Key).ids {
		if earlier := w.writes[id]; id.client == wr.request.Client && earlier.recorded.answer.Outcome == api.Outcome_APPLIED {
			floor = max(floor, w.positionIn(key, earlier))
		}
	}
	asked := &write{request: &api.WriteRequest{Ops: f.then.Ops}}
	for _, life := range l.record(key).lives(floor) {
		for count := len(life.events); count >= 0 && floor <= l.written; count-- {
			if then := (&model{events: slices.Clip(life.events[:count])}); agree(then.evaluate(asked, e), answer) {
				return
			}
			if count > 0 && life.events[count-1].write.recorded.position <= floor {
				break
			}
		}
	}
	w.violate(AllOrNothing, "%v is refused with %v for its %v, which has not failed so since change %d", wr, answer, f, floor)
}

// positionIn returns where in its shard's changes an applied write has changed a record, or 0 if it has no such change.
// A commit that is still to come has a position beyond all.
func (w *world) positionIn(key string, wr *write) int {
	if wr.request.Key == key {
		return wr.recorded.position
	}
	for _, f := range w.partsOf(wr) {
		if f.then.Key == key && f.done == nil {
			return w.ledgerOf(key).written + 1
		} else if f.then.Key == key {
			return f.part.position
		}
	}
	return 0
}

// checkPartsTold judges what an answer says of a write's parts, and when it is given.
func (w *world) checkPartsTold(a *attempt, response *api.Response) {
	wr, answer := a.write, response.GetAnswer()
	if answer.GetCause() == api.Cause_LOCKED {
		w.reach(ToldLocked)
	}
	if answer.GetOriginal() != nil {
		answer = answer.Original
	}
	if wr.recorded == nil || wr.recorded.lost || answer.Outcome != wr.recorded.answer.Outcome {
		return
	}
	want, refilled := wr.recorded.answer.CloneVT(), a.request.GetWrite() != nil && len(wr.request.With) > 0
	if want.Cause == api.Cause_CONDITION_FAILED && refilled {
		if want.FailedKey = wr.request.Key; want.FailedPart != nil {
			want.FailedKey = wr.request.With[*want.FailedPart].Key
		}
	}
	for i, f := range w.partsOf(wr)[:len(want.With)] {
		if w.mayBeTorn(f) {
			return
		}
		if f.done == nil {
			w.violate(AllOrNothing, "the %v gets APPLIED before its %v has been committed", a, f)
		}
		if response.Now < f.done.times.Time {
			w.violate(WholeCuts, "the %v is answered with a time before that of its %v", a, f)
		}
		l := w.ledgerOf(f.then.Key)
		l.shown, w.time.acknowledged = max(l.shown, f.part.position), max(w.time.acknowledged, f.done.times.Time)
		if refilled {
			want.With[i].Results = f.part.results
		}
	}
	ofParts := func(a *api.Answer) *api.Answer {
		return &api.Answer{With: a.With, FailedKey: a.FailedKey, FailedPart: a.FailedPart}
	}
	if !ofParts(answer).EqualVT(ofParts(want)) {
		w.violate(AllOrNothing, "the %v gets %v, and should get %v", a, answer, want)
	}
}

// partDue returns the latest part for a record whose write has been decided. A strong read that arrives now must show it.
func (w *world) partDue(key string) *followUp {
	f := w.ledgerOf(key).books.lastDecided[key]
	if f != nil && f.done == nil {
		w.reach(ReadAwaitedPart)
	}
	return f
}

// checkShowsPart raises the floor of a read that is served.
func (w *world) checkShowsPart(a *attempt, response *api.Response) {
	f := a.partDue
	if f == nil || w.mayBeTorn(f) || a.promise() != StrongReads || response.GetAnswer() != nil || response.GetRoute() != nil {
		return
	}
	if f.done == nil {
		w.violate(AllOrNothing, "the %v gets %v before %v, whose write had been decided", a, response.Response, f)
	}
	a.floor = max(a.floor, f.part.position)
}

// stillLocked demands that every lock ends.
func (w *world) stillLocked() error {
	for _, l := range w.ledgers {
		if len(l.books.locks) > 0 {
			return fmt.Errorf("shard %d still has %d locks", l.shard, len(l.books.locks))
		}
	}
	return nil
}
