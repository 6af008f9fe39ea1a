package owner

import (
	"bytes"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// decide takes a request that logs as far as it can go now. Whatever the task
// then waits for, it comes back here and is judged afresh.
func (o *Owner) decide(t *task) {
	if t.answered() {
		return
	}
	switch body := t.call.Request.Request.(type) {
	case *api.Request_Delivery:
		o.takeDelivery(t, body.Delivery)
	case *api.Request_Refused:
		o.clearRefused(t, body.Refused.ClearThrough)
	default:
		o.judge(t)
	}
}

// judge is decide for a write or a cancel.
func (o *Owner) judge(t *task) {
	attempt, times := t.attempt(), o.times()
	client, query := once.KeyOf(attempt.Client), attempt.Query(times)

	var found state.Found
	if attempt.Seq >= times.Horizon {
		var known bool
		found, known = o.recall(t, client, query)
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
			o.answerOnCommit(t, verdict.Answer())
		}
	case once.Recorded:
		o.env.Stats.Duplicates++
		o.answer(t, once.Replay(found.Record, o.env.fingerprinter.Of(t.call.Request)))
	case once.Lost, once.Superseded, once.Fenced, once.ClockAhead:
		o.answer(t, verdict.Answer())
	case once.Waiting:
		o.hold(t, client)
	case once.Fresh:
		o.reach.note(query.Since, o.env.Now.Cluster)
		if o.HasRoom() {
			o.evaluate(t, attempt, client)
		} else {
			o.awaitRoom(t)
		}
	}
}

// recall answers the query from memory, or from the task's read of the store.
// If neither can, it makes the task wait and returns false.
//
// A record or a supersession comes only from the store or an applied entry, and so from
// committed state. Memory only ever shows that an id is new.
func (o *Owner) recall(t *task, client once.ClientKey, query state.Query) (found state.Found, known bool) {
	if t.found != nil && (t.found.Record != nil || t.found.Latest > query.Seq) {
		return *t.found, true
	}
	latest, inMemory := o.recent.Latest(client)
	switch {
	case inMemory && latest.Seq < query.Seq:
		return state.Found{Latest: latest.Seq}, true
	case inMemory && latest.Entry > o.pending.applied:
		// The entry that settles this id is pending. It is in the store once applied.
		pending := o.pending.numbered(latest.Entry)
		pending.retries = append(pending.retries, t)
	case inMemory:
		o.find(t)
	case o.recent.Covers(query.Since):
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
func (o *Owner) decideRetries(e *pendingEntry) {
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
		if record, ok := records[id{t.attempt().Client, t.attempt().Seq}]; ok {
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
	o.query(t.attempt().Query(o.applied.Times), func(found state.Found) {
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
func (o *Owner) evaluate(t *task, attempt once.Attempt, client once.ClientKey) {
	request := t.call.Request
	decided := entry.Write{Client: codec.View(attempt.Client), Seq: attempt.Seq}

	write := request.GetWrite()
	if len(write.GetThen()) > 0 && !o.mayQueue(t, write.Then) {
		return
	}
	var answer *api.Answer
	var emptied *head
	if write == nil {
		answer = once.Cancelled()
	} else if head, ok := o.head(write.Key); ok {
		o.eraseIfExpired(write.Key, head)
		answer, emptied = o.takeEffect(write, head, &decided)
	} else {
		o.loadHead(write.Key, t)
		return
	}

	o.env.scratch = once.AppendAnswer(o.env.scratch[:0], answer)
	decided.Completion = entry.Completion{Fingerprint: o.env.fingerprinter.Of(request), Answer: o.env.scratch}
	o.answerOnCommit(t, answer)
	var number uint64
	if len(write.GetThen()) == 0 && emptied == nil || answer.Outcome != api.Outcome_APPLIED {
		number = o.add(&decided)
	} else {
		o.inOneEntry(func() {
			number = o.add(&decided)
			if emptied != nil {
				o.erase(write.Key, emptied)
			}
			if len(write.Then) > 0 {
				o.queueFollowUps(write)
			}
		})
	}
	o.recent.Add(client, once.Latest{Seq: attempt.Seq, Entry: number})
	o.env.Stats.Decided++
	o.releaseHeld(client)
}

// takeEffect evaluates a write on a head, and gives decided its effect unless a condition fails.
// A write that leaves no field has no effect of its own. It returns the head, if that must be erased.
func (o *Owner) takeEffect(write *api.WriteRequest, h *head, decided *entry.Write) (_ *api.Answer, emptied *head) {
	open := o.open()
	effect, err := o.env.evaluator.Evaluate(h.latest(), write.Ops, open.times.Time, o.applied.Lineage)
	if err != nil {
		return api.Refusal(api.Cause_CONDITION_FAILED, err.Error()), nil
	}
	if len(effect.Patch) > 0 {
		decided.Key, decided.Head, decided.Events = codec.View(write.Key), o.change(write.Key, h, effect), effect.Events
	} else if len(h.latest()) > 0 {
		emptied = h
	}
	return &api.Answer{Outcome: api.Outcome_APPLIED, Results: effect.Results}, emptied
}

// answerOnCommit gives the answer when the open entry has been applied.
func (o *Owner) answerOnCommit(t *task, answer *api.Answer) {
	t.answer = answer
	open := o.open()
	open.answers = append(open.answers, t)
}

// replyOnCommit is answerOnCommit for any other response.
func (o *Owner) replyOnCommit(t *task, response *api.Response) {
	open := o.open()
	open.replies = append(open.replies, reply{t, response})
}
