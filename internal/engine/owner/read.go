package owner

import (
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A strong read waits until a majority has confirmed, after the read arrived,
// that the owner's term is still the latest. Applied state then holds every
// acknowledged write: earlier owners' were applied before this one began, and
// this owner acknowledges only what it has applied.

// readOnArrival reads a record as the call arrives, while its head is prefetched. The confirmation
// then proves that this was the owner already, so the record was up to date at that moment.
func (o *Owner) readOnArrival(t *task) {
	brief := t.call.Brief()
	var applied []byte
	if head, ok := o.headOf(brief.Key(), brief.KeyID); ok {
		applied = o.appliedHead(head)
	}
	if len(applied) == 0 || o.looksExpired(applied) || o.mayBeLocked(brief.KeyID) {
		o.awaitConfirmation(t)
	} else {
		o.addAnswer(o.confirmer(), t, o.encodeRecord(applied))
	}
}

func (o *Owner) encodeRecord(head []byte) []byte {
	o.env.encodedRecord = record.AppendMessage(o.env.encodedRecord[:0], head, o.applied.Times.Skipped)
	return o.env.encodedRecord
}

// looksExpired reports whether the deadline that a read would show has passed. It may be that an outage has put it off.
func (o *Owner) looksExpired(head []byte) bool {
	return record.Marked(head) && record.Expired(head, o.times().Time-o.applied.Times.Skipped)
}

// confirmer returns the batch that will confirm a read. The open entry does that at no cost.
func (o *Owner) confirmer() *batch {
	if open := o.pending.open(); open != nil {
		return open
	}
	if o.unconfirmed.open() == nil {
		o.unconfirmed.push(o.env.newBatch(false))
	}
	return o.unconfirmed.last
}

// takeNewReads has an entry that is about to be proposed confirm the reads that came before it was opened, which spares their heartbeats.
func (o *Owner) takeNewReads(e *batch) {
	q := &o.unconfirmed
	for !q.empty() && q.first == q.unsent {
		b := q.pop()
		for _, a := range b.answers {
			e.answers = append(e.answers, answer{call: a.call, encoded: e.keep(a.encoded)})
		}
		e.reads = append(e.reads, b.reads...)
		o.env.recycle(b)
	}
}

func (o *Owner) awaitConfirmation(t *task) {
	b := o.confirmer()
	b.reads = append(b.reads, t)
}

// HasNewReads reports whether reads have arrived since the last AskToConfirm.
func (o *Owner) HasNewReads() bool { return o.unconfirmed.unsent != nil }

// AskToConfirm makes the new reads wait for Confirmed with this number, which must rise from call to call.
func (o *Owner) AskToConfirm(number uint64) {
	for q := &o.unconfirmed; q.unsent != nil; q.unsent = q.unsent.next {
		q.unsent.number = number
	}
}

// Confirmed serves the reads that waited for number, or for an earlier one.
func (o *Owner) Confirmed(number uint64) {
	for q := &o.unconfirmed; q.first != q.unsent && q.first.number <= number; {
		b := q.pop()
		o.giveAnswers(b)
		for _, t := range b.reads {
			o.read(t)
		}
		o.env.recycle(b)
	}
}

// dropSpentReads frees the batches whose calls have all left, as no confirmation may ever come.
func (o *Owner) dropSpentReads() {
	waits := func(b *batch) bool {
		return slices.ContainsFunc(b.answers, func(a answer) bool { return a.call != nil }) ||
			slices.ContainsFunc(b.reads, func(t *task) bool { return !t.answered() })
	}
	q := &o.unconfirmed
	for !q.empty() && !waits(q.first) {
		o.env.recycle(q.pop())
	}
	if open := q.open(); open != nil {
		open.closed = true
	}
}

func (o *Owner) read(t *task) {
	if t.answered() {
		return
	}
	if t.call.Brief().Kind == call.Read {
		o.readRecord(t)
		return
	}
	switch t.call.Request().Request.(type) {
	case *api.Request_Outcome:
		o.lookUp(t)
	case *api.Request_Route:
		o.reply(t, &api.Response{Response: &api.Response_Route{Route: o.env.Route(o.shard)}})
	case *api.Request_Refused:
		o.listRefused(t, t.call.Request().GetRefused())
	default:
		o.readRecord(t)
	}
}

// readRecord serves a record or a page of one of its histories.
func (o *Owner) readRecord(t *task) {
	history := t.call.History()
	head, ok := o.headOf(t.call.Brief().Key(), t.call.Brief().KeyID)
	if !ok {
		o.loadHead(head, t)
		return
	}
	switch applied := o.appliedHead(head); {
	case o.readMeetsLock(t, applied):
	case o.looksExpired(applied):
		// Either its erasure or a later deadline must commit first.
		o.eraseIfExpired(head)
		open := o.open()
		open.reads = append(open.reads, t)
	case len(applied) == 0 && !t.call.Waits() && history.GetCursor() == "":
		o.reply(t, &api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}})
	case history != nil && history.Field == "":
		o.readWithEvents(t, applied)
	case history != nil:
		o.readHistory(t, history, head)
	default:
		o.respondEncoded(o.tasks.finish(t), o.encodeRecord(applied))
	}
}

// lookUp says what became of an id.
func (o *Owner) lookUp(t *task) {
	if !o.checkFloor(t) {
		return
	}
	seq, now, applied := t.call.Brief().Seq, o.times(), o.applied.Times
	attempt := o.attemptOf(t.call.Brief())
	passed := func(was, is uint64) bool { return was <= seq && seq < is }
	switch {
	case seq < applied.KeptFrom:
		o.answerForgotten(t)
	case passed(applied.Horizon, now.Horizon) || passed(applied.KeptFrom, now.KeptFrom):
		// Time has changed the answer, but that counts only once it is in the log.
		open := o.open()
		open.reads = append(open.reads, t)
	default:
		o.query(t.query(applied), func(found state.Found) {
			answer := func() {
				if seq < o.applied.Times.KeptFrom && !t.answered() {
					o.answerForgotten(t)
					return
				}
				o.answerDoubted(t, o.traced(t, found, once.LookUp(attempt, found, applied, o.applied.Times.KeptFrom)))
			}
			if found.Record == nil {
				o.unlessFollowedUp(t, found, answer)
			} else if !o.awaitsCommits(t) {
				answer()
			}
		})
	}
}
