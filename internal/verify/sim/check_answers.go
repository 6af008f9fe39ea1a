package sim

import (
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// replyTime is how long a running node may keep a call.
const replyTime = 5 * time.Second

func (w *world) checkReply(a *attempt, response *api.Response) {
	switch {
	case a.response != nil:
		w.violate(OneReply, "the %v is answered twice", a)
	case response.Tag >= uint64(len(w.attempts)) || w.attempts[response.Tag] != a:
		w.violate(OneReply, "the %v is answered under another call's tag", a)
	}
	w.checkPrompt(a)
	w.checkOpen(a, response)
	if answer := response.GetAnswer(); answer != nil {
		w.reachByAnswer(a, answer)
	}
}

func (w *world) checkPrompt(a *attempt) {
	if w.load != nil {
		w.load.noteKept(a.process, a.arrived) // The verdict judges it, with the time in the socket.
		return
	}
	if waited := w.now - max(a.arrived, a.process.pausedUntil); waited > replyTime {
		w.violate(OneReply, "%v has kept the %v for %v", a.process.machine, a, waited)
	}
}

func (w *world) checkOverdue() {
	for i, a := range w.attempts[w.overdueFrom:] {
		if a.response == nil && !a.process.ended {
			w.checkPrompt(a)
		} else if i == 0 {
			w.overdueFrom++
			w.checkOverdue()
			return
		}
	}
}

// checkAnswer judges the answer to a write, a cancel or a look-up.
func (w *world) checkAnswer(a *attempt, answer *api.Answer) {
	wr := a.write
	if w.checkFenced(a, answer) {
		return
	}
	switch answer.GetOutcome() {
	case api.Outcome_UNKNOWN:
	case api.Outcome_EXPIRED:
		w.checkExpired(a, answer)
		wr.expired = true
	case api.Outcome_INVALID:
		if !a.reuses() || wr.recorded == nil {
			w.violate(AnswersAgree, "the %v is called invalid: %s", a, answer.Reason)
		}
	case api.Outcome_APPLIED, api.Outcome_NOT_APPLIED:
		w.checkInWindow(a)
		w.checkAgainstLedger(a, answer)
		if wr.final == nil && wr.recorded != nil {
			w.checkSynced(wr)
		}
		if wr.final != nil && !agree(wr.final, answer) {
			w.violate(AnswersAgree, "the %v gets %v, after %v", a, answer, wr.final)
		}
		wr.final = answer
	default:
		w.violate(OneReply, "the %v gets no outcome", a)
	}
}

func (w *world) checkAgainstLedger(a *attempt, answer *api.Answer) {
	record := a.write.recorded
	switch {
	case record == nil && (answer.Cause == api.Cause_SUPERSEDED || answer.Cause == api.Cause_NEVER_ARRIVED):
		// The ledger checks that it stays that way.
		return
	case record == nil:
		w.violate(SyncedOnMajority, "the %v gets %v before any replica has applied it", a, answer)
	case record.answer.Outcome == api.Outcome_APPLIED && answer.Outcome != api.Outcome_APPLIED:
		w.violate(TrueRefusals, "the %v gets %v, though it has applied", a, answer)
	case !agree(record.answer, answer) || record.answer.Reason != answer.Reason:
		w.violate(AnswersAgree, "the %v gets %v, and its record says %v", a, answer, record.answer)
	case a.reuses() && !fitsAnyContent(answer):
		w.violate(AnswersAgree, "the %v gets the answer to other content", a)
	}
	l := w.ledgerOf(a.request.Key())
	l.shown, l.skipShown = max(l.shown, record.position), max(l.skipShown, record.entry.times.Skipped)
}

// checkSynced looks for an acknowledged write's entry on the disks.
func (w *world) checkSynced(wr *write) {
	l, e := w.ledgerOf(wr.request.Key), wr.recorded.entry
	w.checkEnoughVoters(wr, l)
	for _, reach := range []int{0, 16 << 10, 256 << 10, 4 << 20, math.MaxInt} {
		holds := func(m membership.Member) bool { return w.disks[l.disks[m.ID]].hasSynced(l.shard, e, reach) }
		if e.onMajority || slices.ContainsFunc(e.deciders, func(group membership.Group) bool { return isMajority(&group, holds) }) {
			e.onMajority = true
			return
		}
	}
	w.violate(SyncedOnMajority, "%v is acknowledged, and no majority has synced entry %d of shard %d", wr, e.index, l.shard)
}

// isMajority counts for itself, in case the group's own way of counting is wrong.
func isMajority(g *membership.Group, test func(membership.Member) bool) bool {
	for _, absent := range []membership.Role{membership.Incoming, membership.Outgoing} {
		voters, passed := 0, 0
		for _, m := range g.Members {
			if m.Role != membership.Learner && m.Role != absent {
				voters++
				if test(m) {
					passed++
				}
			}
		}
		if passed <= voters/2 {
			return false
		}
	}
	return true
}
