package owner

import (
	"slices"
	"sort"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/model/call"
)

// prepareShare is the part of limit.AsideCalls that one record's prepares may have. They go one at a time, so more would only wait longer.
const prepareShare = 8

// waiters wait for the end of one record's lock.
type waiters struct {
	// writes also has deliveries of follow-ups.
	writes, reads []*task
	// attempts have their votes, and this is their write's own record.
	attempts []waitingAttempt
	// prepares has the oldest first, and one for each write.
	prepares []waitingPrepare
	// turn is about how long a lock has lately lasted. The writes that found no place were told to come back before booked.
	turn, booked time.Duration
}

type waitingAttempt struct {
	attempt *attempt
	write   lock.Write
}

type waitingPrepare struct {
	task   *task
	wanted lock.Lock
}

// older counts the prepares of older writes, or also that of the same write.
func (w *waiters) older(write lock.Write, orSame bool) int {
	return sort.Search(len(w.prepares), func(i int) bool {
		order := w.prepares[i].wanted.Compare(write)
		return order > 0 || order == 0 && !orSame
	})
}

// wake gives the freed records to those who have waited: first to all writes and follow-ups, and then to the oldest prepare.
func (ls *locks) wake() {
	if ls.waking {
		return
	}
	o, freed := ls.owner, ls.freed
	ls.freed, ls.waking = nil, true
	for _, r := range freed {
		o.parts.deferred.applyTo(r.keyHash)
		writes, attempts := r.writes, r.attempts
		r.writes, r.attempts = nil, nil
		for _, t := range writes {
			o.resume(t)
		}
		for _, w := range attempts {
			if w.attempt.awaitsOwn = false; !w.attempt.ended && w.attempt.isReady() {
				o.parts.home.conclude(w.attempt)
			}
		}
		for len(r.prepares) > 0 && r.held == nil {
			t := r.prepares[0].task
			r.prepares = r.prepares[1:]
			o.resume(t)
		}
	}
	ls.liftReservations()
	ls.waking = false
}

// mayWait sets a client's call, or a delivery of follow-ups, aside for a lock. It answers the task instead if the lock may stay for long.
func (ls *locks) mayWait(t *task, held *heldLock) bool {
	if ls.isInDoubt(held) {
		ls.owner.answer(t, held.refusal())
		return false
	}
	return ls.owner.setAside(t, len(held.record.writes)+len(held.record.reads))
}

func (held *heldLock) refusal() *api.Answer {
	return lockedAnswer("the record is locked by a write that shard %d has yet to end", held.Home)
}

// stuckRefusal is for a prepare, whose home passes on only the reason.
func (held *heldLock) stuckRefusal() *api.Answer {
	refusal := held.refusal()
	refusal.Stuck = true
	return refusal
}

// awaitEnd has a write, or a delivery of follow-ups, decided again when a lock has ended.
func (ls *locks) awaitEnd(t *task, held *heldLock) {
	if ls.mayWait(t, held) {
		held.record.writes = append(held.record.writes, t)
	}
}

// awaitOwn is awaitEnd for an attempt that lacks only its write's own record.
func (ls *locks) awaitOwn(a *attempt, held *heldLock, write lock.Write) {
	if !a.awaitsOwn {
		a.awaitsOwn, held.record.attempts = true, append(held.record.attempts, waitingAttempt{a, write})
		ls.review(held)
	}
}

// awaitTurn is awaitEnd for a prepare. It takes the place of an earlier one of its write, or else, if there is no room, that of the youngest.
func (ls *locks) awaitTurn(t *task, held *heldLock, wanted lock.Lock) {
	o, r := ls.owner, held.record
	at := r.older(wanted.Write, false)
	again := at < len(r.prepares) && r.prepares[at].wanted.Write == wanted.Write
	switch {
	case ls.isStuck(held):
		o.answer(t, held.stuckRefusal())
		return
	case held.Replaces(wanted) || again && r.prepares[at].wanted.Replaces(wanted):
		o.answer(t, replacedAnswer())
		return
	case again && r.prepares[at].wanted == wanted:
		ahead := at
		if held.Compare(wanted.Write) < 0 {
			ahead++
		}
		o.answer(r.prepares[at].task, renewedAnswer(ahead))
		r.prepares = slices.Delete(r.prepares, at, at+1)
	case again:
		o.answer(r.prepares[at].task, replacedAnswer())
		r.prepares = slices.Delete(r.prepares, at, at+1)
	case ls.hasPlace(r):
	case at == len(r.prepares):
		ls.turnAway(t, r)
		return
	default:
		last := len(r.prepares) - 1
		ls.turnAway(r.prepares[last].task, r)
		r.prepares = r.prepares[:last]
	}
	o.tasks.setAside(t)
	r.prepares = slices.Insert(r.prepares, at, waitingPrepare{t, wanted})
	ls.review(held)
}

// hasPlace reports whether one more prepare may wait for a record. One always may, so the oldest write is never turned away.
func (ls *locks) hasPlace(r *lockedRecord) bool {
	o, waiting := ls.owner, len(r.prepares)
	return waiting == 0 || !o.env.Limits.Reached(limit.AsideCalls, max(prepareShare*waiting, o.tasks.aside+waiting))
}

// turnAway refuses a prepare that has no place. Such writes are told to come back about as fast as the record can take them.
// If thousands came back each second, their refusals would take the processors, and so slow the record down.
func (ls *locks) turnAway(t *task, r *lockedRecord) {
	now, response := ls.owner.env.Now.Mono, lockedAnswer("too many older writes want the record").Response()
	r.booked = min(max(r.booked, now+time.Duration(len(r.prepares)/2)*r.turn)+r.turn, now+timeout.Call)
	response.RetryAfterMicros = uint32((r.booked - now).Microseconds())
	ls.owner.reply(t, response)
}

// renewedAnswer is for a prepare whose place a copy has taken. Ahead counts the older writes that it waits for.
func renewedAnswer(ahead int) *api.Answer {
	answer := api.Refusal(api.Cause_WAITING, "a later copy of the prepare has its place")
	answer.Position = uint64(ahead)
	return answer
}

func replacedAnswer() *api.Answer {
	return lockedAnswer("a later attempt under the same id wants the record")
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
