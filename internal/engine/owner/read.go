package owner

import (
	"bytes"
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

// readAhead reads a record as the call arrives, while its head is prefetched. The confirmation
// then proves that this was the owner already, so the record was up to date at that moment.
func (o *Owner) readAhead(t *task) {
	brief := t.call.Brief()
	var applied []byte
	if head, ok := o.headOf(brief.Key(), brief.KeyID); ok {
		applied = o.appliedHead(head)
	}
	switch {
	case len(applied) == 0 || o.hasExpired(applied):
		o.awaitConfirmation(t)
	case o.pending.open() != nil && len(applied) <= maxRidingRecord:
		o.answerOnCommit(t, o.encodeRecord(applied))
	default:
		t.record = bytes.Clone(o.encodeRecord(applied))
		o.awaitConfirmation(t)
	}
}

// maxRidingRecord bounds those that wait inside an entry, where they take room from writes.
const maxRidingRecord = 256

func (o *Owner) encodeRecord(head []byte) []byte {
	o.env.encodedRecord = record.AppendMessage(o.env.encodedRecord[:0], head)
	return o.env.encodedRecord
}

// awaitConfirmation has a read confirmed by the open entry if there is one, which costs nothing.
func (o *Owner) awaitConfirmation(t *task) {
	if open := o.pending.open(); open != nil {
		open.reads = append(open.reads, t)
	} else {
		o.unconfirmed = append(o.unconfirmed, t)
	}
}

// HasNewReads reports whether reads have arrived since the last AskToConfirm.
func (o *Owner) HasNewReads() bool {
	return len(o.unconfirmed) > 0 && o.unconfirmed[len(o.unconfirmed)-1].confirmation == 0
}

// AskToConfirm makes the new reads wait for Confirmed with this number, which must rise from call to call.
func (o *Owner) AskToConfirm(number uint64) {
	for _, t := range slices.Backward(o.unconfirmed) {
		if t.confirmation != 0 {
			break
		}
		t.confirmation = number
	}
}

// Confirmed serves the reads that waited for number, or for an earlier one.
func (o *Owner) Confirmed(number uint64) {
	served := 0
	for _, t := range o.unconfirmed {
		if !t.answered() && (t.confirmation == 0 || t.confirmation > number) {
			break
		}
		o.read(t)
		served++
	}
	o.unconfirmed = slices.Delete(o.unconfirmed, 0, served)
}

func (o *Owner) read(t *task) {
	if t.answered() {
		return
	}
	if found := t.record; found != nil {
		o.respondEncoded(o.tasks.finish(t), found)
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
		o.listRefused(t, t.call.Request().GetRefused().GetFrom())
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
	case o.hasExpired(applied):
		// Only this owner's clock says so, until the erasure has committed.
		o.eraseIfExpired(head)
		open := o.open()
		open.reads = append(open.reads, t)
	case len(applied) == 0 && !t.call.Waits() && history.GetCursor() == "":
		o.reply(t, &api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}})
	case history != nil:
		o.readHistory(t, history, head)
	default:
		o.respondEncoded(o.tasks.finish(t), o.encodeRecord(applied))
	}
}

// lookUp says what became of an id.
func (o *Owner) lookUp(t *task) {
	seq, now, applied := t.call.Brief().Seq, o.times(), o.applied.Times
	passed := func(was, is uint64) bool { return was <= seq && seq < is }
	switch {
	case seq < applied.KeptFrom:
		o.answer(t, once.LookUp(seq, state.Found{}, applied, applied.KeptFrom))
	case passed(applied.Horizon, now.Horizon) || passed(applied.KeptFrom, now.KeptFrom):
		// Time has changed the answer, but that counts only once it is in the log.
		open := o.open()
		open.reads = append(open.reads, t)
	default:
		o.query(t.query(applied), func(found state.Found) {
			o.answer(t, once.LookUp(seq, found, applied, o.applied.Times.KeptFrom))
		})
	}
}
