package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// evaluate puts a fresh write's effect and its completion record into the open entry.
func (o *Owner) evaluate(t *task) {
	brief, underToken := t.call.Brief(), t.call.Sender != 0
	if brief.Kind == call.WriteWith && t.predecessor != failed {
		o.evaluateWithParts(t)
		return
	}
	var then [][]byte
	if brief.Kind == call.WriteThen && t.predecessor != failed {
		then = t.call.FollowUps(o.env.then[:0])
		if !o.awaitFollowUps(t) || !o.followUps.source.mayQueue(t, then) {
			return
		}
	}

	decided := entry.Write{Client: brief.Client(), Seq: brief.Seq}
	decided.Fingerprint = brief.Fingerprint
	var applies bool
	var written *head
	var emptied *record.Effect
	if brief.Kind == call.Cancel {
		decided.Answer = api.AppendMessage(nil, once.Cancelled())
	} else if t.predecessor == failed {
		decided.Fingerprint, decided.Answer = call.AnyFingerprint, api.AppendMessage(nil, once.AfterFailed())
	} else if o.parts != nil && o.meetsLock(t, brief.KeyID) {
		o.reserveForClient(t)
		return
	} else if then != nil && o.parts != nil && o.holdsBackOwn(t, then) {
		return
	} else if head, ok := o.headOf(brief.Key(), brief.KeyID); ok {
		o.eraseIfExpired(head)
		written = head
		applies, emptied = o.takeEffect(brief.Ops(), head, &decided)
	} else {
		o.loadHead(head, t)
		return
	}

	o.answerOnCommit(t, decided.Answer)
	if written != nil {
		decided.Answer = once.Label(decided.Answer, brief.Key(), max(o.erasedAt, brief.Seq)-brief.Seq, underToken)
	}
	var number uint64
	if then == nil && emptied == nil || !applies {
		number = o.add(&decided)
	} else {
		o.inOneEntry(func() {
			number = o.add(&decided)
			if emptied != nil {
				o.erase(written, emptied, nil)
			}
			if then != nil {
				o.followUps.source.add(brief, then)
			}
		})
	}
	o.recent.Add(brief.ClientID, brief.Seq, number, decided.Completion, &o.env.Records)
	o.env.Stats.Decided++
	if o.parts != nil {
		o.parts.home.clientRecorded(brief.ClientID)
	}
	o.releaseHeld(brief.ClientID)
}

// takeEffect evaluates a write on a head, and gives decided its answer, and its effect unless a condition
// fails. A write that leaves no field has no effect of its own. It returns what emptied the head, if that must be erased.
func (o *Owner) takeEffect(ops []byte, h *head, decided *entry.Write) (applies bool, emptied *record.Effect) {
	effect, err := o.env.evaluator.Evaluate(h.latest, ops, &o.open().times, o.applied.Lineage)
	if err != nil {
		failure := api.Refusal(api.Cause_CONDITION_FAILED, err.Error())
		if o.env.Formats.Uses(cluster.Format9) { // An older node would not take the value out for a token or a backup.
			index, current := o.env.evaluator.Failure(h.latest, ops)
			failure.FailedOp, failure.Current = &index, current
		}
		decided.Answer = api.AppendMessage(nil, failure)
		return false, nil
	}
	decided.Answer = effect.Answer
	if len(effect.Patch) > 0 {
		o.change(h, effect, decided)
	} else if len(h.latest) > 0 {
		emptied = effect
	} else {
		o.noteEnds(h, effect)
	}
	o.env.evaluator.LogChange(decided, h.key, ops)
	return true, emptied
}
