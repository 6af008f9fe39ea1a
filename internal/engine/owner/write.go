package owner

import (
	"bytes"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// decide takes a request that logs as far as it can go now. Whatever the task
// then waits for, it comes back here and is judged afresh.
func (o *Owner) decide(t *task) {
	if t.answered() {
		return
	}
	if t.call.Brief().Kind != call.Other {
		o.judge(t)
		return
	}
	switch body := t.call.Request().Request.(type) {
	case *api.Request_Delivery:
		o.takeDelivery(t, body.Delivery)
	case *api.Request_Refused:
		if len(body.Refused.Reconcile) > 0 {
			o.reconcile(t, body.Refused.Reconcile)
		} else {
			o.clearRefused(t, body.Refused.ClearThrough)
		}
	}
}

// judge is decide for a write or a cancel.
func (o *Owner) judge(t *task) {
	brief, times := t.call.Brief(), o.times()
	attempt := attemptOf(brief)
	since := attempt.Since(times)

	var found state.Found
	if attempt.Seq >= times.Horizon {
		var known bool
		found, known = o.recall(t, since)
		if !known {
			return
		}
	}

	switch verdict := o.env.Policy.Judge(attempt, times, found); verdict {
	case once.Expired:
		if attempt.Seq < o.applied.Times.Horizon {
			o.answer(t, verdict.Answer())
		} else {
			// Only this owner's clock says so. The next owner's might not.
			o.answerOnCommit(t, api.AppendMessage(nil, verdict.Answer()))
		}
	case once.Recorded:
		o.env.Stats.Duplicates++
		if once.IsRetry(found.Record, brief.Fingerprint) {
			o.respondEncoded(o.tasks.finish(t), found.Record.Answer)
		} else {
			o.answer(t, once.Reused())
		}
	case once.Lost, once.Superseded, once.Fenced, once.ClockAhead:
		o.answer(t, verdict.Answer())
	case once.Waiting:
		o.hold(t)
	case once.Fresh:
		o.reach.note(since, o.env.Now.Cluster)
		if o.HasRoom() {
			o.evaluate(t)
		} else {
			o.awaitRoom(t)
		}
	}
}

// recall tells what the client has recorded since a seq, from memory, or from the task's read of the store.
// If neither can, it makes the task wait and returns false.
//
// A record or a supersession comes only from the store or an applied entry, and so from
// committed state. What memory knows of pending entries only ever shows that an id is new.
func (o *Owner) recall(t *task, since uint64) (found state.Found, known bool) {
	brief := t.call.Brief()
	if t.found != nil && (t.found.Record != nil || t.found.Latest > brief.Seq) {
		return *t.found, true
	}
	latest, inMemory := o.recent.Latest(brief.ClientID)
	switch {
	case inMemory && latest.Seq < brief.Seq:
		return state.Found{Latest: latest.Seq}, true
	case inMemory && latest.Entry > o.pending.applied:
		// The entry that settles this id is pending. It is in the store once applied.
		pending := o.pending.numbered(latest.Entry)
		pending.retries = append(pending.retries, t)
	case inMemory:
		if record := o.env.Records.Find(latest.Place, brief.Seq); record != nil {
			return state.Found{Record: record}, true
		}
		o.find(t)
	case o.recent.Covers(since):
		return state.Found{}, true
	case t.found != nil && t.foundSweeps == o.recent.Sweeps():
		// Had the client gained a record since that read, it would be in memory.
		return *t.found, true
	default:
		o.find(t)
	}
	return state.Found{}, false
}

// decideRetries takes up the tasks that waited for an entry. It has the records of most,
// so a write that was late, and therefore sent again, costs no search of the disk.
func (o *Owner) decideRetries(e *batch) {
	if len(e.retries) == 0 {
		return
	}
	type id struct {
		client string
		seq    uint64
	}
	records := make(map[id]entry.Completion)
	var write entry.Write
	for r := entry.Read(e.data); r.Next(&write); {
		if write.Completes() {
			records[id{string(write.Client), write.Seq}] = write.Completion
		}
	}
	for _, t := range e.retries {
		if t.answered() {
			continue
		}
		brief := t.call.Brief()
		if record, ok := records[id{string(brief.Client()), brief.Seq}]; ok {
			record.Answer = bytes.Clone(record.Answer)
			t.found = &state.Found{Record: &record}
			o.decide(t)
		} else {
			o.find(t)
		}
	}
}

// find asks the store about the task's client, and then decides again.
func (o *Owner) find(t *task) {
	if t.answered() {
		return
	}
	sweeps := o.recent.Sweeps()
	o.query(t.query(o.applied.Times), func(found state.Found) {
		t.found, t.foundSweeps = &found, sweeps
		o.decide(t)
	})
}

func (o *Owner) query(query state.Query, done func(state.Found)) {
	o.env.Stats.Finds++
	var found state.Found
	read := func(store state.Reader) (err error) {
		found, err = store.Find(o.shard, query)
		return err
	}
	o.load(read, func() { done(found) })
}

// evaluate puts a fresh write's effect and its completion record into the open entry.
func (o *Owner) evaluate(t *task) {
	brief := t.call.Brief()
	var then [][]byte
	if brief.Kind == call.WriteThen {
		if then = t.call.FollowUps(o.env.then[:0]); !o.mayQueue(t, then) {
			return
		}
	}

	decided := entry.Write{Client: brief.Client(), Seq: brief.Seq}
	decided.Fingerprint = brief.Fingerprint
	var applies bool
	var emptied *head
	if brief.Kind == call.Cancel {
		decided.Answer = api.AppendMessage(nil, once.Cancelled())
	} else if head, ok := o.headOf(brief.Key(), brief.KeyID); ok {
		o.eraseIfExpired(head)
		applies, emptied = o.takeEffect(brief.Ops(), head, &decided)
	} else {
		o.loadHead(head, t)
		return
	}

	o.answerOnCommit(t, decided.Answer)
	var number uint64
	if then == nil && emptied == nil || !applies {
		number = o.add(&decided)
	} else {
		o.inOneEntry(func() {
			number = o.add(&decided)
			if emptied != nil {
				o.erase(emptied)
			}
			if then != nil {
				o.queueFollowUps(brief, then)
			}
		})
	}
	o.recent.Add(brief.ClientID, brief.Seq, number, decided.Completion, &o.env.Records)
	o.env.Stats.Decided++
	o.releaseHeld(brief.ClientID)
}

// takeEffect evaluates a write on a head, and gives decided its answer, and its effect unless a condition
// fails. A write that leaves no field has no effect of its own. It returns the head, if that must be erased.
func (o *Owner) takeEffect(ops []byte, h *head, decided *entry.Write) (applies bool, emptied *head) {
	effect, err := o.env.evaluator.Evaluate(h.latest, ops, o.open().times.Time, o.applied.Lineage)
	if err != nil {
		decided.Answer = api.AppendMessage(nil, api.Refusal(api.Cause_CONDITION_FAILED, err.Error()))
		return false, nil
	}
	decided.Answer = effect.Answer
	if len(effect.Patch) > 0 {
		decided.Key, decided.Head, decided.Events = h.key, o.change(h, effect), effect.Events
	} else if len(h.latest) > 0 {
		emptied = h
	}
	return true, emptied
}

// answerOnCommit gives an encoded answer when the open entry has been applied.
func (o *Owner) answerOnCommit(t *task, encoded []byte) { o.addAnswer(o.open(), t, encoded) }

// replyOnCommit is answerOnCommit for any other response.
func (o *Owner) replyOnCommit(t *task, response *api.Response) {
	open := o.open()
	open.replies = append(open.replies, reply{t, response})
}
