package owner

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/model/call"
)

// locks has a shard's locks, and the calls that wait for them.
type locks struct {
	owner *Owner
	// records has, by the hash of its key, each record that has a lock, or whose last lock's end is not applied yet.
	records map[uint64]*lockedRecord
	// slots has the locks by their places among the private records, and blank the places that are free.
	slots []*heldLock
	blank []int
	// announced is set once the log has the number of slots. That record makes a new owner read the locks and the ends.
	announced bool
	byHome    map[uint32]int
	// freed has the records whose locks the present delivery has ended.
	freed []*lockedRecord
}

type heldLock struct {
	lock.Lock
	slot   int
	record *lockedRecord
	// since is when this owner took the lock, or found it.
	since time.Duration
	// asking is set while a question to the home is open. No other is asked before askAt.
	asking bool
	askAt  time.Duration
}

type lockedRecord struct {
	// held is nil once an end is in the log. That is in the entry with the number endedIn.
	held    *heldLock
	endedIn uint64
	// These wait for the end: writes and deliveries of follow-ups, reads, and prepares with the oldest first.
	writes, reads []*task
	prepares      []waitingPrepare
}

type waitingPrepare struct {
	task   *task
	wanted lock.Lock
}

func newLocks(o *Owner) locks {
	return locks{owner: o, records: map[uint64]*lockedRecord{}, byHome: map[uint32]int{}}
}

// start takes the slots that a new owner has found.
func (ls *locks) start(found []*lock.Lock) {
	ls.slots, ls.announced = make([]*heldLock, len(found)), true
	for slot, l := range slices.Backward(found) {
		if l != nil {
			ls.place(*l, slot)
		} else {
			ls.blank = append(ls.blank, slot)
		}
	}
}

// on returns the lock on a record, or nil.
func (ls *locks) on(keyHash uint64) *heldLock {
	if r := ls.records[keyHash]; r != nil {
		return r.held
	}
	return nil
}

func (ls *locks) isFullFor(home uint32) bool {
	limits := ls.owner.env.Limits
	return limits.Reached(limit.HomeLocks, ls.byHome[home]) || limits.Reached(limit.Locks, len(ls.slots)-len(ls.blank))
}

// take puts a lock into the open entry, unless its record has it already.
func (ls *locks) take(l lock.Lock) {
	if ls.on(l.KeyHash) != nil {
		return
	}
	if len(ls.blank) == 0 {
		ls.blank, ls.slots, ls.announced = append(ls.blank, len(ls.slots)), append(ls.slots, nil), false
		ls.announce()
	}
	o, slot := ls.owner, ls.blank[len(ls.blank)-1]
	ls.blank = ls.blank[:len(ls.blank)-1]
	ls.place(l, slot)
	o.logPrivate(followup.LockKey(slot), l.Append(o.env.privateHead))
}

func (ls *locks) announce() {
	if o := ls.owner; !ls.announced {
		ls.announced = true
		o.logPrivate(followup.LockSlotsKey(), lock.AppendSlots(o.env.privateHead, len(ls.slots)))
	}
}

func (ls *locks) place(l lock.Lock, slot int) {
	r := ls.records[l.KeyHash]
	if r == nil {
		r = new(lockedRecord)
		ls.records[l.KeyHash] = r
	}
	r.held = &heldLock{Lock: l, slot: slot, record: r, since: ls.owner.env.Now.Mono}
	ls.slots[slot] = r.held
	ls.byHome[l.Home]++
}

// end removes a lock in the open entry. The reads that waited for the lock are served when that entry is
// applied, whatever locks have come since. The other calls wait for wake, as they must not join the entry now.
func (ls *locks) end(held *heldLock) {
	o, r := ls.owner, held.record
	o.logBlank(followup.LockKey(held.slot))
	ls.slots[held.slot], ls.blank = nil, append(ls.blank, held.slot)
	if ls.byHome[held.Home]--; ls.byHome[held.Home] == 0 {
		delete(ls.byHome, held.Home)
	}
	open := o.open()
	open.unlocked = append(open.unlocked, held.KeyHash)
	for _, t := range r.reads {
		o.readAfterEnd(t, open)
	}
	r.held, r.endedIn, r.reads, ls.freed = nil, open.number, nil, append(ls.freed, r)
}

func (o *Owner) readAfterEnd(t *task, e *batch) {
	if !t.answered() {
		o.tasks.takeBack(t)
		t.passedLock, e.reads = true, append(e.reads, t)
	}
}

// endApplied follows the entry that has ended a lock on a record.
func (ls *locks) endApplied(keyHash uint64) {
	if r := ls.records[keyHash]; r != nil && r.held == nil && r.endedIn <= ls.owner.pending.applied {
		delete(ls.records, keyHash)
	}
}

// wake gives the freed records to those who have waited: first to all writes and follow-ups, and then to the oldest prepare.
func (ls *locks) wake() {
	o, freed := ls.owner, ls.freed
	ls.freed = nil
	for _, r := range freed {
		writes := r.writes
		r.writes = nil
		for _, t := range writes {
			o.resume(t)
		}
		for len(r.prepares) > 0 && (r.held == nil || r.held.Lock == r.prepares[0].wanted) {
			t := r.prepares[0].task
			r.prepares = r.prepares[1:]
			if !t.answered() && o.isOverdue(t.call.Deadline-timeout.Call) {
				// Its home has given up by now, so its lock would only keep the others waiting.
				o.answer(t, lockedAnswer("too many older writes want the record"))
			}
			o.resume(t)
		}
	}
}

// mayWait sets a task aside for a lock. It answers the task instead if the lock is old, and so may stay for long.
func (ls *locks) mayWait(t *task, held *heldLock) bool {
	if ls.owner.isOverdue(held.since) {
		ls.refuse(t, held)
		return false
	}
	return ls.owner.setAside(t)
}

func (ls *locks) refuse(t *task, held *heldLock) {
	ls.owner.answer(t, lockedAnswer("the record is locked by a write that shard %d has yet to end", held.Home))
}

// awaitEnd has a write, or a delivery of follow-ups, decided again when a lock has ended.
func (ls *locks) awaitEnd(t *task, held *heldLock) {
	if ls.mayWait(t, held) {
		held.record.writes = append(held.record.writes, t)
	}
}

// awaitTurn is awaitEnd for a prepare. Of one write's attempts, only the latest keeps its place.
func (ls *locks) awaitTurn(t *task, held *heldLock, wanted lock.Lock) {
	o, r := ls.owner, held.record
	at, found := slices.BinarySearchFunc(r.prepares, wanted.Write, func(p waitingPrepare, w lock.Write) int { return p.wanted.Compare(w) })
	if held.Replaces(wanted) || found && r.prepares[at].wanted.Replaces(wanted) {
		o.answer(t, replacedAnswer())
		return
	}
	for at < len(r.prepares) && wanted.Replaces(r.prepares[at].wanted) {
		o.answer(r.prepares[at].task, replacedAnswer())
		r.prepares = slices.Delete(r.prepares, at, at+1)
	}
	if ls.mayWait(t, held) {
		r.prepares = slices.Insert(r.prepares, at, waitingPrepare{t, wanted})
	}
}

func replacedAnswer() *api.Answer {
	return lockedAnswer("a later attempt under the same id wants the record")
}

// contest asks for the end of a lock, if the attempt that wants its record may not wait for it.
func (ls *locks) contest(held *heldLock, wanted lock.Lock) {
	if wanted.Compare(held.Write) < 0 || wanted.Replaces(held.Lock) {
		ls.ask(held)
	}
}

func (ls *locks) ask(held *heldLock) {
	if o := ls.owner; !held.asking && o.env.Now.Mono >= held.askAt && o.Serves() {
		held.asking = true
		o.env.Deliver(&api.Delivery{Source: o.shard, Target: held.Home, Term: o.applied.Term, Ask: held.Message()}, o)
	}
}

// asked takes the response to a question. If the home has queued an end, that end has a while to arrive.
func (ls *locks) asked(d *api.Delivery, response *api.Response) {
	if held := ls.on(d.Ask.KeyHash); held != nil && held.Name == lock.NameOf(d.Ask) {
		if held.asking = false; response.GetDelivered() != nil {
			held.askAt = ls.owner.env.Now.Mono + ls.owner.lockTime()
		}
	}
}

// tick asks about the old locks, and sends away the calls that wait for them.
func (ls *locks) tick() {
	for _, held := range ls.slots {
		if held == nil {
			continue
		}
		r := held.record
		r.prepares = slices.DeleteFunc(r.prepares, func(p waitingPrepare) bool { return p.task.answered() })
		if !ls.owner.isOverdue(held.since) {
			continue
		}
		ls.ask(held)
		for _, t := range slices.Concat(r.writes, r.reads) {
			ls.refuse(t, held)
		}
		for _, p := range r.prepares {
			ls.refuse(p.task, held)
		}
		r.writes, r.reads, r.prepares = nil, nil, nil
	}
}

// mayBeLocked reports whether a record has a lock, or one whose end is not applied. While the locks are not known, any record may.
func (o *Owner) mayBeLocked(key call.KeyID) bool {
	return o.parts != nil && (o.parts.locks.records[key.Hash] != nil || !o.followUps.known())
}

// isLocked is mayBeLocked for whoever builds on the pending entries, and so need not wait for an end to be applied.
func (o *Owner) isLocked(key call.KeyID) bool {
	return o.parts != nil && (o.parts.locks.on(key.Hash) != nil || !o.followUps.known())
}

// meetsLock reports whether a write or a follow-up must keep away from its record. The task then waits or is answered.
func (o *Owner) meetsLock(t *task, key call.KeyID) bool {
	if !o.isLocked(key) {
		return false
	}
	if o.awaitFollowUps(t) {
		o.parts.locks.awaitEnd(t, o.parts.locks.on(key.Hash))
	}
	return true
}

// readMeetsLock is meetsLock for a strong read, which has found the applied head. A read waits for one lock only: the write
// of any later lock is decided after the read has arrived. But a record that has expired can't be erased under any lock.
func (o *Owner) readMeetsLock(t *task, applied []byte) bool {
	key := t.call.Brief().KeyID
	if !o.mayBeLocked(key) || t.passedLock && !(o.isLocked(key) && o.looksExpired(applied)) {
		return false
	}
	if !o.awaitFollowUps(t) {
		return true
	}
	if r := o.parts.locks.records[key.Hash]; r.held == nil {
		o.readAfterEnd(t, o.pending.numbered(r.endedIn))
	} else if o.parts.locks.mayWait(t, r.held) {
		r.reads = append(r.reads, t)
	}
	return true
}
