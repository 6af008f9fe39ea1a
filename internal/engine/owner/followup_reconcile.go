package owner

import (
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/followup"
)

// After a forced recovery, a source and a target may disagree on what is done. Any delivery shows that,
// and the shard that has lost something lists it. An operator's request makes one where there would be none.

// listMissing is for a target that has lost follow-ups which it had acknowledged. If it cannot list them, the task waits or is answered.
func (o *Owner) listMissing(t *task, gap *api.FollowUpGap) (done bool) {
	switch {
	case o.listIsFull():
		o.answer(t, o.fullList())
	case !o.HasRoom():
		o.awaitRoom(t)
	default:
		gap.LostByTarget = true
		o.list(&api.RefusedFollowUp{Gap: gap, Reason: "this shard had done these follow-ups, and lost them in a forced recovery"})
		o.logFollowUpState()
		return true
	}
	return false
}

// listForeign is for a source whose target has done follow-ups that the source has lost.
func (o *Owner) listForeign(d *api.Delivery, foreign followup.Mark) {
	f := o.followUps
	if o.listIsFull() || !o.HasRoom() {
		f.queue.Failed(d.Target)
		if o.listIsFull() {
			o.stopReconciling(d.Target, o.fullList())
		}
		return
	}
	o.inOneEntry(func() {
		if doubtful := f.queue.Doubtful(d.Target, foreign, o.applied.FirstTerm); doubtful > 0 {
			o.listDoubtful(d.Target, d.FollowUps[:min(doubtful, len(d.FollowUps))])
		} else {
			gap := f.queue.Adopt(d, foreign)
			o.list(&api.RefusedFollowUp{Gap: gap, Reason: "these follow-ups were done, and this shard lost their writes in a forced recovery"})
			(*source)(o).LogReceipt(d.Target, f.queue.Receipt(d.Target))
		}
		o.logFollowUpState()
		f.listedBy = o.open().number
	})
	f.queue.Rest(d.Target)
}

// listDoubtful moves the first of a target's follow-ups from the queue to the list, as far as there is room.
func (o *Owner) listDoubtful(target uint32, encoded [][]byte) {
	for ; len(encoded) > 0 && !o.listIsFull(); encoded = encoded[1:] {
		doubtful := refusedOf(encoded[0], "a forced recovery kept its write, and it may have applied before that or not")
		doubtful.InDoubt = true
		o.list(doubtful)
		o.logBlank(followup.SlotKey(o.followUps.queue.Withdraw(target)))
	}
}

// reconcile has t answered once each of these targets has agreed with this shard.
func (o *Owner) reconcile(t *task, targets []uint32) {
	if int(slices.Max(targets)) >= o.env.Shards {
		o.answer(t, api.Refusal(api.Cause_MALFORMED, "the cluster has no such shard"))
		return
	}
	if !o.awaitFollowUps(t) {
		return
	}
	for _, target := range targets {
		o.followUps.queue.Reconcile(target)
	}
	o.followUps.reconciling = append(o.followUps.reconciling, t)
	o.sendFollowUps()
}

func (o *Owner) answerReconciled() {
	f := o.followUps
	disagrees := func(target uint32) bool { return !f.queue.Reconciled(target) }
	for _, t := range f.reconciling {
		if !t.answered() && !slices.ContainsFunc(t.call.Request().GetRefused().Reconcile, disagrees) {
			o.reply(t, &api.Response{Response: &api.Response_Refused{Refused: &api.RefusedPage{}}})
		}
	}
}

// stopReconciling passes on a refusal that only an operator can mend.
func (o *Owner) stopReconciling(target uint32, refusal *api.Answer) {
	for _, t := range o.followUps.reconciling {
		if refusal.GetCause() == api.Cause_QUEUE_FULL && !t.answered() && slices.Contains(t.call.Request().GetRefused().Reconcile, target) {
			o.answer(t, refusal)
		}
	}
}
