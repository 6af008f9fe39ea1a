package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// Money is conserved if each follow-up of an applied write is always in a slot of its source
// or done at its target, and is done once. The ledgers check that at every entry, and by shard time too.

// followUp is one follow-up, and all that has been done about it.
type followUp struct {
	text string
	of   *write
	then *api.FollowUp
	// doomed is set if it cannot apply.
	doomed bool
	// done is the entry that applied or refused it, or nil.
	done *loggedEntry
	// number is the one that it was last queued under, committedAs that before any recovery, and doneAs the one that it was first done under.
	number, committedAs, doneAs uint64
	// wasDone means that a recovery of its target has undone it, or kept it. Doubted means that its source lists it so.
	wasDone, doubted bool
	// earlier has those from other homes that it must not pass: see check_deferred.go.
	earlier []*followUp
	// part is set if this is the commit of a part: see check_parts.go.
	part *part
}

func (f *followUp) String() string {
	if f.part != nil {
		return "part " + f.text
	}
	return "follow-up " + f.text
}

// release stands for any release of a lock in a slot. It may leave its slot at any time, since a lock that stays is asked about.
var release = &followUp{text: "release", wasDone: true}

// books are a ledger's account of follow-ups.
type books struct {
	// owed has, by line and in order, those of this shard's applied writes that are not done.
	owed map[uint32][]*followUp
	// unqueued has those of the present entry that it has not put into a slot yet.
	unqueued []*followUp
	slots    map[string]*followUp

	// refused has all that this shard has listed. The first cleared are gone, and an operator has asked that of mayClear.
	refused           []*api.RefusedFollowUp
	cleared, mayClear int

	// allLocks also has the locks that have ended.
	allLocks []*heldLock
	// locks is by the key of the slot. lastDecided has, by key, the latest part for this shard whose write has applied.
	locks       map[string]*heldLock
	lastDecided map[string]*followUp
	// deferred has the follow-ups behind locks, in order. lastSent has the latest of a write to a record here, by that key and its own.
	deferred []*followUp
	lastSent map[[2]string]*followUp
}

func newBooks() books {
	return books{
		owed: map[uint32][]*followUp{}, slots: map[string]*followUp{},
		locks: map[string]*heldLock{}, lastDecided: map[string]*followUp{}, lastSent: map[[2]string]*followUp{},
	}
}

func (w *world) named(then *api.FollowUp) *followUp {
	return w.followUps[then.Ops[0].GetAppend().Event]
}

func (w *world) oweFollowUps(l *ledger, wr *write) {
	for _, then := range wr.request.Then {
		f, target := w.named(then), w.ledgerOf(then.Key).shard
		if w.shape.parts && w.shape.foundingFormats().Uses(cluster.Format10) && !wr.recorded.entry.restored() {
			w.noteEarlier(f)
		}
		l.books.owed[target], l.books.unqueued = append(l.books.owed[target], f), append(l.books.unqueued, f)
	}
}

func (w *world) checkAllQueued(l *ledger) {
	if len(l.books.unqueued) > 0 {
		w.violate(FollowUpsOnce, "%v is not queued in the entry of its write", l.books.unqueued[0])
	}
}

func (w *world) recordPrivate(l *ledger, e *loggedEntry, logged *entry.Write) {
	switch kind := logged.Key[1]; kind {
	case followup.SlotKey(0)[1]:
		w.recordSlot(l, e, logged)
	case followup.RefusedKey(0, 0)[1]:
		w.recordRefused(l, e, logged)
	case followup.LockKey(0)[1]:
		w.recordLock(l, e, logged)
	case followup.DeferredKey(0)[1]:
		w.recordDeferred(l, e, logged)
	}
}

func (w *world) recordSlot(l *ledger, e *loggedEntry, logged *entry.Write) {
	old := l.books.slots[string(logged.Key)]
	switch {
	case old == nil || e.restored() || old.wasDone || old.doubted:
	case old.done == nil:
		w.violate(FollowUpsOnce, "%v leaves its slot before it is done", old)
	case old.done.times.Time > e.times.Time:
		w.violate(WholeCuts, "%v leaves its slot at %d, and is done at %d", old, e.times.Time, old.done.times.Time)
	}
	slot, err := followup.ReadSlot(logged.Head)
	must(err)
	if slot.Number == 0 {
		w.reach(SlotSwept)
		delete(l.books.slots, string(logged.Key))
		return
	}
	if old != nil {
		w.reach(SlotReused)
	}
	var queued api.QueuedFollowUp
	must(queued.UnmarshalVT(slot.Data))
	if queued.FollowUp == nil && queued.Lock != nil {
		l.books.slots[string(logged.Key)] = release
		return
	}
	f := w.named(queued.FollowUp)
	if !slices.Contains(l.books.unqueued, f) {
		w.violate(FollowUpsOnce, "%v is queued, and its write does not apply in that entry", f)
	}
	w.logf("shard %d entry %d queues %v as %d", l.shard, e.index, f, slot.Number)
	l.books.unqueued = slices.DeleteFunc(l.books.unqueued, func(other *followUp) bool { return other == f })
	l.books.slots[string(logged.Key)], f.number = f, slot.Number
	if !e.restored() {
		f.committedAs = slot.Number
	}
}

// settleFollowUp takes one that its target has applied or refused.
func (w *world) settleFollowUp(l *ledger, e *loggedEntry, f *followUp, client string, seq uint64) {
	if !w.leaveDeferred(l, f) {
		w.takeFollowUp(l, e, f, client, seq)
	}
}

// takeFollowUp takes one that is done as far as its line goes.
func (w *world) takeFollowUp(l *ledger, e *loggedEntry, f *followUp, client string, seq uint64) {
	w.logf("shard %d entry %d does %v", l.shard, e.index, f)
	if !f.wasDone && f.done == nil {
		f.doneAs = f.number
		if e.restored() {
			f.doneAs = f.committedAs
		}
	}
	if e.restored() || f.done == nil && w.excused(f, e) {
		f.done = e
		return
	}
	source, line := w.ledgerOf(f.of.request.Key), f.lineTo(l.shard)
	switch owed := source.books.owed[line]; {
	case f.done != nil:
		w.violate(FollowUpsOnce, "%v is done again, after entry %d", f, f.done.index)
	case !slices.Contains(owed, f):
		w.violate(FollowUpsOnce, "%v is done by shard %d, and no applied write has it for that shard", f, l.shard)
	case owed[0] != f:
		w.violate(FollowUpOrder, "%v is done before %v", f, owed[0])
	case e.times.Time < f.of.recorded.entry.times.Time:
		w.violate(WholeCuts, "%v is done at %d, and its write at %d", f, e.times.Time, f.of.recorded.entry.times.Time)
	case idOf(f.of.request) != writeID{client, seq}:
		w.violate(RightResults, "%v does not bear the id of its write", f)
	case seq < e.times.Horizon:
		w.reach(FollowUpLate)
	}
	w.checkRecordOrder(f)
	if source != l {
		w.checkNoted(e, f)
	}
	f.done, source.books.owed[line] = e, source.books.owed[line][1:]
}

// checkNoted demands that the entry which shows a write's id in another shard also has a note of it, where a look-up will search.
func (w *world) checkNoted(e *loggedEntry, f *followUp) {
	request := f.of.request
	note := once.FollowUpOf([]byte(request.Client), request.Seq)
	var logged entry.Write
	for reader := entry.Read(e.data); reader.Next(&logged); {
		if bytes.Equal(logged.Client, note[:]) && logged.Seq > request.Seq {
			return
		}
	}
	w.violate(TrueRefusals, "%v is done with no note, so a look-up under its key would call its write unapplied", f)
}

func (w *world) recordFollowUp(l *ledger, e *loggedEntry, logged *entry.Write) {
	f := w.followUps[string(logged.Events[0].Text)]
	w.settleFollowUp(l, e, f, string(logged.Client), logged.Seq)
	if f.doomed || string(logged.Key) != f.then.Key {
		w.violate(RightResults, "%v applies to %s", f, logged.Key)
	}
	l.written++
	answer, _ := w.evaluate(l, &write{
		request:   &api.WriteRequest{Client: f.of.request.Client, Seq: f.of.request.Seq, Key: f.then.Key, Ops: f.then.Ops},
		recorded:  &recorded{entry: e, position: l.written},
		followsUp: true, isPart: f.part != nil,
	}, e)
	if f.part != nil {
		w.checkCommit(l, e, f, answer)
	} else {
		w.reach(FollowUpApplied)
	}
}

func (w *world) recordRefused(l *ledger, e *loggedEntry, logged *entry.Write) {
	refused, err := followup.ReadRefused(logged.Head)
	must(err)
	if refused.Position == 0 {
		w.reach(RefusedCleared)
		if e.restored() {
			l.books.mayClear++
		}
		if l.books.cleared++; l.books.cleared > l.books.mayClear {
			w.violate(RefusedKept, "shard %d drops a refused follow-up that nobody has cleared", l.shard)
		}
		return
	}
	l.books.refused = append(l.books.refused, refused)
	w.checkRefused(l, refused)
	if refused.Gap != nil || refused.InDoubt {
		w.recordLoss(l, e, refused)
		return
	}
	f := w.named(refused.FollowUp)
	w.settleFollowUp(l, e, f, refused.Client, refused.Seq)
	if f.part != nil && w.mayBeTorn(f) && f.then.EqualVT(refused.FollowUp) {
		w.reach(PartTorn)
		return
	}
	if !f.doomed || !f.then.EqualVT(refused.FollowUp) {
		w.violate(RightResults, "%v is refused: %s", f, refused.Reason)
	}
	w.reach(FollowUpRefused)
}

func (w *world) checkRefused(l *ledger, refused *api.RefusedFollowUp) {
	if at := int(refused.Position) - 1; at < 0 || at >= len(l.books.refused) || !l.books.refused[at].EqualVT(refused) {
		w.violate(RefusedKept, "shard %d lists %v, which it did not refuse at that position", l.shard, refused)
	}
}

// checkRefusedPage demands that a page of the whole list skips only what has been cleared.
func (w *world) checkRefusedPage(l *ledger, page *api.RefusedPage) {
	last := 0
	for _, refused := range page.Refused {
		w.reach(RefusedListed)
		w.checkRefused(l, refused)
		if int(refused.Position) > max(last, l.books.cleared)+1 {
			w.violate(RefusedKept, "shard %d lists position %d after %d, and %d are cleared", l.shard, refused.Position, last, l.books.cleared)
		}
		last = int(refused.Position)
	}
}

// checkRefusedKept compares a node's lists with the ledgers'.
func (w *world) checkRefusedKept(m *machine) {
	for _, l := range w.ledgers {
		if m.process.core.Replica(l.shard) == nil {
			continue
		}
		head, err := m.disk.store.Head(l.shard, followup.StateKey().String())
		must(err)
		kept, err := followup.ReadState(head)
		must(err)
		for position := l.books.mayClear + 1; position <= len(l.books.refused); position++ {
			head, err := m.disk.store.Head(l.shard, followup.RefusedKey(uint64(position), kept.Spill).String())
			must(err)
			refused, err := followup.ReadRefused(head)
			must(err)
			w.checkRefused(l, refused)
		}
	}
}

// restored reports whether e came from a backup. Those come a shard at a time, so checkCut judges their follow-ups.
func (e *loggedEntry) restored() bool { return e.index == 0 }

// checkCut demands that each follow-up of a restored write is done or in a slot, and that no other is done.
func (w *world) checkCut() {
	unexplained := 0
	for _, f := range w.followUps {
		if f.done != nil {
			unexplained++
		}
	}
	for _, l := range w.ledgers {
		inSlots := slices.Collect(maps.Values(l.books.slots))
		if len(l.books.locks) > 0 {
			w.reach(LockRestored)
		}
		for _, line := range slices.Sorted(maps.Keys(l.books.owed)) {
			l.books.owed[line] = slices.DeleteFunc(l.books.owed[line], func(f *followUp) bool {
				switch queued := slices.Contains(inSlots, f); {
				case f.done != nil:
					unexplained--
				case queued && f.part != nil:
					w.reach(PartRestored)
					if !w.ledgerOf(f.then.Key).lockOn(f.then.Key).isOf(f.of) {
						w.violate(WholeCuts, "%v is queued in the backup, which lacks its lock", f)
					}
				case queued:
					w.reach(FollowUpRestored)
				default:
					w.violate(WholeCuts, "%v is neither queued nor done in the backup", f)
				}
				return f.done != nil
			})
		}
	}
	if unexplained > 0 {
		w.violate(WholeCuts, "the backup has done %d follow-ups of writes that it lacks", unexplained)
	}
}

// undelivered demands that every follow-up is done, that its slot is then given up, and that owners count the refused.
func (w *world) undelivered() error {
	for _, l := range w.ledgers {
		for _, line := range slices.Sorted(maps.Keys(l.books.owed)) {
			if owed := l.books.owed[line]; len(owed) > 0 {
				return fmt.Errorf("%v is not done", owed[0])
			}
		}
		if len(l.books.deferred) > 0 {
			return fmt.Errorf("%v is still deferred", l.books.deferred[0])
		}
		if inUse := len(l.books.slots); inUse > 0 {
			return fmt.Errorf("shard %d still has %d slots in use", l.shard, inUse)
		}
		listed := len(l.books.refused) - l.books.cleared
		if m := w.owner(l.shard); m != nil && m.process.core.Replica(l.shard).FollowUps().Refused != listed {
			return fmt.Errorf("the owner of shard %d does not count %d refused follow-ups", l.shard, listed)
		}
	}
	return w.stillLocked()
}
