package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// decide takes a request that logs as far as it can go now. Whatever the task
// then waits for, it comes back here and is judged afresh.
func (o *Owner) decide(t *task) {
	switch {
	case t.answered():
	case t.deferred != nil:
		o.parts.deferred.resume(t.deferred)
	case t.call.Brief().Kind == call.Other:
		o.decidePrivate(t)
	default:
		o.judge(t)
	}
}

// judge is decide for a write or a cancel.
func (o *Owner) judge(t *task) {
	brief := t.call.Brief()
	o.closeEntryBefore(brief.Seq)
	attempt, times := o.attemptOf(brief), *o.times()
	since := attempt.Since(times)

	var found state.Found
	if o.env.Policy.IsYoung(attempt.Seq, &times) {
		var known bool
		found, known = o.recall(t, since)
		if !known || found.Record != nil && o.awaitsCommits(t) {
			return
		}
		if brief.Kind == call.Cancel && found.Record == nil && !t.notFollowedUp {
			o.unlessFollowedUp(t, found, func() {
				t.notFollowedUp = true
				o.decide(t)
			})
			return
		}
	}

	verdict := o.env.Policy.Judge(attempt, times, found)
	if o.parts != nil && brief.Kind == call.WriteWith && verdict != once.Fresh && verdict != once.Waiting {
		o.parts.home.shutOut(brief)
	}
	switch verdict {
	case once.Expired:
		answer := once.ExpiredWith(found.Record, brief.Fingerprint)
		once.Refill(answer.Original, opsOf(brief))
		refillParts(answer.Original, t.call)
		if once.ShowFor(answer, brief.Key(), t.call.Scoped); attempt.Seq < o.applied.Times.Horizon {
			o.answer(t, answer)
		} else {
			// Only this owner's clock says so. The next owner's might not.
			o.answerOnCommit(t, api.AppendMessage(nil, answer))
		}
	case once.Recorded:
		o.env.Stats.Duplicates++
		if once.IsRetry(found.Record, brief.Fingerprint) {
			answer := withPartsRefilled(once.EncodedFor(found.Record.Answer, brief.Key(), opsOf(brief), t.call.Scoped), t.call)
			o.respondEncoded(o.tasks.finish(t), answer)
		} else {
			o.answer(t, once.Reused())
		}
	case once.Elsewhere, once.Lost, once.Superseded, once.Fenced, once.ClockAhead:
		o.answer(t, verdict.Answer())
	case once.Waiting:
		if o.isEarly(t) {
			o.holdEarly(t) // Its predecessor's record would not release it.
		} else {
			o.hold(t, verdict, o.env.Now.Mono+holdTime)
		}
	case once.Fresh:
		o.reach.note(since, o.env.Now.Cluster)
		switch {
		case o.isEarly(t):
			o.holdEarly(t)
		case !o.knowsPredecessor(t):
		case !o.awaitStreams(t):
		case o.hasRoomFor(brief.Client()):
			o.evaluate(t)
		default:
			o.awaitRoom(t)
		}
	}
}

func opsOf(brief *call.Brief) []byte {
	if brief.Kind == call.Cancel {
		return nil
	}
	return brief.Ops()
}
