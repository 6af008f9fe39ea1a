package owner

import (
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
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
	o, line := s.owner, followup.LineTo(d)
	if s.refused.isFull() || !o.HasRoom() {
		s.queue.Failed(line)
		if s.refused.isFull() {
			s.stopReconciling(d.Target, s.refused.fullAnswer())
		}
		return
	}
	o.inOneEntry(func() {
		if doubtful := s.queue.Doubtful(line, foreign, o.applied.FirstTerm); doubtful > 0 {
			s.listDoubtful(line, d.FollowUps[:min(doubtful, len(d.FollowUps))])
		} else {
			gap := s.queue.Adopt(d, foreign)
			s.orphaned = max(s.orphaned, foreign.Number)
			if !slices.Contains(s.orphanedIn, line) {
				s.orphanedIn = append(s.orphanedIn, line)
			}
			s.refused.add(&api.RefusedFollowUp{Gap: gap, Reason: "these follow-ups were done, and this shard lost their writes in a forced recovery"})
			s.LogReceipt(line, s.queue.Receipt(line))
		}
		o.logFollowUpState()
		s.listedBy = o.open().number
	})
	s.queue.Rest(line)
}

// listDoubtful moves the first of a target's follow-ups from the queue to the list, as far as there is room.
func (s *source) listDoubtful(target uint32, encoded [][]byte) {
	for ; len(encoded) > 0 && !s.refused.isFull(); encoded = encoded[1:] {
		doubtful := refusedOf(encoded[0], "a forced recovery kept its write, and it may have applied before that or not")
		if doubtful.InDoubt = true; doubtful.FollowUp != nil { // The release of a lock concerns no operator.
			s.refused.add(doubtful)
		}
		s.owner.logBlank(followup.SlotKey(s.queue.Withdraw(target)))
	}
}

// reconcile has t answered once each of these targets has agreed with this shard.
func (s *source) reconcile(t *task, targets []uint32) {
	for _, target := range targets {
		s.reconcileWith(target)
	}
	s.reconciling = append(s.reconciling, t)
	s.send()
}

// reconcileWith has a target asked for its marks, in both lines if the cluster may have used the second.
func (s *source) reconcileWith(target uint32) {
	s.queue.Reconcile(target)
	if s.owner.env.Formats.Uses(cluster.Format9) {
		s.queue.Reconcile(target | followup.Ends)
	}
}

func (s *source) agreesWith(target uint32) bool {
	return s.queue.Reconciled(target) && s.queue.Reconciled(target|followup.Ends)
}

func (s *source) answerReconciled() {
	disagrees := func(target uint32) bool { return !s.agreesWith(target) }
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
