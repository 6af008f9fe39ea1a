package owner

import (
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/followup"
)

// After a forced recovery, a source and a target may disagree on what is done. Any delivery shows that,
// and the shard that has lost something lists it. An operator's request makes one where there would be none.

// listMissing is for a target that has lost follow-ups which it had acknowledged. If it cannot list them, the task waits or is answered.
func (tg *target) listMissing(t *task, gap *api.FollowUpGap) (done bool) {
	o := tg.owner
	switch {
	case tg.refused.isFull():
		o.answer(t, tg.refused.fullAnswer())
	case !o.HasRoom():
		o.awaitRoom(t)
	default:
		gap.LostByTarget = true
		tg.refused.add(&api.RefusedFollowUp{Gap: gap, Reason: "this shard had done these follow-ups, and lost them in a forced recovery"})
		o.logFollowUpState()
		return true
	}
	return false
}

// listForeign is for a source whose target has done follow-ups that the source has lost.
func (s *source) listForeign(d *api.Delivery, foreign followup.Mark) {
	o := s.owner
	if s.refused.isFull() || !o.HasRoom() {
		s.queue.Failed(d.Target)
		if s.refused.isFull() {
			s.stopReconciling(d.Target, s.refused.fullAnswer())
		}
		return
	}
	o.inOneEntry(func() {
		if doubtful := s.queue.Doubtful(d.Target, foreign, o.applied.FirstTerm); doubtful > 0 {
			s.listDoubtful(d.Target, d.FollowUps[:min(doubtful, len(d.FollowUps))])
		} else {
			gap := s.queue.Adopt(d, foreign)
			s.orphaned = max(s.orphaned, foreign.Number)
			if !slices.Contains(s.orphanedIn, d.Target) {
				s.orphanedIn = append(s.orphanedIn, d.Target)
			}
			s.refused.add(&api.RefusedFollowUp{Gap: gap, Reason: "these follow-ups were done, and this shard lost their writes in a forced recovery"})
			s.LogReceipt(d.Target, s.queue.Receipt(d.Target))
		}
		o.logFollowUpState()
		s.listedBy = o.open().number
	})
	s.queue.Rest(d.Target)
}

// listDoubtful moves the first of a target's follow-ups from the queue to the list, as far as there is room.
func (s *source) listDoubtful(target uint32, encoded [][]byte) {
	for ; len(encoded) > 0 && !s.refused.isFull(); encoded = encoded[1:] {
		doubtful := refusedOf(encoded[0], "a forced recovery kept its write, and it may have applied before that or not")
		doubtful.InDoubt = true
		s.refused.add(doubtful)
		s.owner.logBlank(followup.SlotKey(s.queue.Withdraw(target)))
	}
}

// reconcile has t answered once each of these targets has agreed with this shard.
func (s *source) reconcile(t *task, targets []uint32) {
	for _, target := range targets {
		s.queue.Reconcile(target)
	}
	s.reconciling = append(s.reconciling, t)
	s.send()
}

func (s *source) answerReconciled() {
	disagrees := func(target uint32) bool { return !s.queue.Reconciled(target) }
	for _, t := range s.reconciling {
		if !t.answered() && !slices.ContainsFunc(t.call.Request().GetRefused().Reconcile, disagrees) {
			s.owner.reply(t, &api.Response{Response: &api.Response_Refused{Refused: &api.RefusedPage{}}})
		}
	}
}

// stopReconciling passes on a refusal that only an operator can mend.
func (s *source) stopReconciling(target uint32, refusal *api.Answer) {
	if refusal.GetCause() != api.Cause_QUEUE_FULL {
		return
	}
	for _, t := range s.reconciling {
		if !t.answered() && slices.Contains(t.call.Request().GetRefused().Reconcile, target) {
			s.owner.answer(t, refusal)
		}
	}
}
