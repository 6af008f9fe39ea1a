package owner

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Only its home can end a lock. This file has the questions that a part's shard asks of the home.

// isNeeded reports whether an older write, or a later attempt at the same, is waiting for the lock's record.
func (held *heldLock) isNeeded() bool {
	r := held.record
	return slices.ContainsFunc(r.attempts, func(w waitingAttempt) bool { return !w.attempt.ended && w.write.Compare(held.Write) <= 0 }) ||
		slices.ContainsFunc(r.prepares[:r.older(held.Write, true)], func(p waitingPrepare) bool { return !p.task.answered() })
}

// isOrphan reports whether the owner that asked for the lock has lost its term, and so its attempts.
func (ls *locks) isOrphan(held *heldLock) bool {
	return ls.owner.env.TermOf(held.Home) > held.Term
}

// review asks for the end of a lock at once, if there is a reason to. The question does not pass
// the lock's own vote, which may be the last that its write needs.
func (ls *locks) review(held *heldLock) {
	switch {
	case held.asking || held.ending || !held.isNeeded() && !ls.isOrphan(held):
	case held.entry <= ls.owner.pending.applied:
		ls.ask(held)
	case !slices.Contains(ls.unreviewed, held):
		ls.unreviewed = append(ls.unreviewed, held)
	}
}

// applied follows each entry, once its votes have been given.
func (ls *locks) applied() {
	unreviewed := ls.unreviewed
	ls.unreviewed = nil
	for _, held := range unreviewed {
		if held.record.held == held {
			ls.review(held)
		}
	}
}

// ReviewLocks is for when the node has heard that shards have new owners. It only makes deliveries.
func (env *Env) ReviewLocks() {
	for _, o := range env.withParts {
		for _, held := range o.parts.locks.bySlot {
			if held != nil && o.parts.locks.isOrphan(held) {
				held.ending = false // The release that was promised may be lost.
				o.parts.locks.review(held)
			}
		}
	}
}

// ask has one question open at a time. Unless the lock is needed or an orphan, the question spares an attempt that is alive.
func (ls *locks) ask(held *heldLock) {
	o := ls.owner
	if held.asking || !o.Serves() {
		return
	}
	held.asking, held.askedAt = true, o.env.Now.Mono
	spares := !held.isNeeded() && !ls.isOrphan(held)
	o.env.Deliver(&api.Delivery{Source: o.shard, Target: held.Home, Term: o.applied.Term, Ask: held.Message(), Ends: spares}, o)
}

// asked takes the response to a question.
func (ls *locks) asked(d *api.Delivery, response *api.Response) {
	held := ls.on(d.Ask.KeyHash)
	if !held.is(d.Target, d.Ask) {
		return
	}
	held.asking = false
	if response.GetDelivered() == nil {
		held.unanswered = held.unanswered || response.GetAnswer().GetCause() != api.Cause_OVERLOADED
		return
	}
	held.vouched, held.unanswered, held.ending = true, false, !d.Ends
	ls.review(held)
}

// isStuck reports whether the lock's home does not answer. The lock must stay all the same, as its write may have applied.
func (ls *locks) isStuck(held *heldLock) bool {
	return held.unanswered || held.asking && ls.owner.isOverdue(held.askedAt)
}

// isInDoubt reports whether a lock has lasted, and its home is not known to be there.
func (ls *locks) isInDoubt(held *heldLock) bool {
	return ls.owner.isOverdue(held.since) && (!held.vouched || ls.isStuck(held))
}

// stuck counts such locks by their homes.
func (ls *locks) stuck() (all []cluster.StuckLocks) {
	byHome := map[uint32]int{}
	for _, held := range ls.bySlot {
		if held != nil && ls.isStuck(held) {
			byHome[held.Home]++
		}
	}
	for _, home := range slices.Sorted(maps.Keys(byHome)) {
		all = append(all, cluster.StuckLocks{Shard: ls.owner.shard, Home: home, Count: byHome[home]})
	}
	return all
}

// tick asks about the locks that have lasted, and sends away the calls that may wait for long.
func (ls *locks) tick() {
	o := ls.owner
	for _, held := range slices.Clone(ls.bySlot) {
		if held == nil {
			continue
		}
		r, inDoubt := held.record, ls.isInDoubt(held)
		// If each tick had questions, they could keep the very ends out of an overloaded node.
		if o.isOverdue(held.askedAt) {
			ls.ask(held)
		}
		for _, t := range slices.Concat(r.writes, r.reads) {
			if inDoubt || o.isEnding(t) {
				o.answer(t, held.refusal())
			}
		}
		if ls.isStuck(held) {
			for _, p := range r.prepares {
				o.answer(p.task, held.stuckRefusal())
			}
			for _, w := range r.attempts {
				o.parts.home.abandon(w.attempt, held.refusal().Response())
			}
		}
		r.writes, r.reads = slices.DeleteFunc(r.writes, (*task).answered), slices.DeleteFunc(r.reads, (*task).answered)
		r.prepares = slices.DeleteFunc(r.prepares, func(p waitingPrepare) bool { return p.task.answered() })
		r.attempts = slices.DeleteFunc(r.attempts, func(w waitingAttempt) bool { return w.attempt.ended })
	}
	ls.liftReservations()
}
