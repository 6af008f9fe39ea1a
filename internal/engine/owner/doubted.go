package owner

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// The outboxes of 1.0.0 and 1.1.0 made no claims. So a backup of one's file does not know under which id, if any, a write has been sent since.
// Its look-up brings the write. While outcomes are kept, those tell. Before that, only the record can show that the write has not applied.

// A history shows that only if it can be read whole, and that is bounded.
const maxEvidenceEvents, maxEvidencePages = 10_000, 8

// answerDoubted gives a look-up its answer, unless the write that it brings may have been sent.
func (o *Owner) answerDoubted(t *task, answer *api.Answer) {
	if t.answered() {
		return
	}
	id := t.call.Request().GetOutcome()
	noSign := answer.Outcome == api.Outcome_EXPIRED && answer.Position == 0 ||
		slices.Contains([]api.Cause{api.Cause_NEVER_ARRIVED, api.Cause_SUPERSEDED, api.Cause_STILL_OPEN}, answer.Cause)
	if id.GetDoubted() == nil || !noSign {
		o.answerSearch(t, answer)
		return
	}
	d := doubt{shard: o.shard, id: id.CloneVT(), now: o.env.Now.Cluster}
	var sign uint64
	var absent bool
	o.scan(func(store state.Reader) (err error) {
		if sign, err = d.twin(store); err == nil && sign == 0 {
			sign, absent, err = d.inRecord(store)
		}
		return err
	}, func() {
		switch since := d.id.Doubted.Since; {
		case sign != 0:
			answer = &api.Answer{Outcome: api.Outcome_EXPIRED, Position: sign, Reason: "an equal write of this name was sent under another id, and may be this one"}
		case since < o.applied.Times.KeptFrom && !absent:
			answer = &api.Answer{Outcome: api.Outcome_EXPIRED, Position: since + 1, Reason: "this write may have been sent under an id whose outcome is no longer kept"}
		}
		o.answerSearch(t, answer)
	})
}

// doubt is such a look-up, as the goroutine that reads the store has it.
type doubt struct {
	shard uint32
	id    *api.WriteID
	now   uint64
}

func (d doubt) prefix() string {
	name, _, _ := strings.Cut(d.id.Client, "/")
	return name + "/"
}

// twin returns the seq of an equal write under any tag, if those count, or 0.
func (d doubt) twin(store state.Reader) (seq uint64, _ error) {
	doubted := d.id.Doubted
	if !doubted.AnyTag {
		return 0, nil
	}
	fingerprint := call.New(&api.Request{Request: &api.Request_Write{Write: doubted.Write}}, nil).Brief().Fingerprint
	err := store.Decided(d.shard, d.prefix(), doubted.Since, func(other state.Decision) {
		if other.Fingerprint == fingerprint {
			seq = max(seq, other.Seq)
		}
	})
	return seq, err
}

// inRecord returns the seq of an event that the write may have left, or else whether the record lacks something that it would have.
func (d doubt) inRecord(store state.Reader) (sign uint64, absent bool, _ error) {
	ops := d.id.Doubted.Write.Ops
	head, err := store.Head(d.shard, d.id.Key)
	if i := slices.IndexFunc(ops, func(op *api.Op) bool { return op.GetAppend() != nil }); i >= 0 && len(head) > 0 {
		sign, absent, err = d.inHistory(store, head, ops[i].GetAppend())
	}
	absent = absent || len(head) == 0 || lacksAField(record.Read(head), ops)
	return sign, absent && !slices.ContainsFunc(ops, d.mayLeaveNothing), err
}

func lacksAField(fields *api.Record, ops []*api.Op) bool {
	lacksState := func(field string) bool { _, has := fields.States[field]; return !has }
	return slices.ContainsFunc(ops, func(op *api.Op) bool {
		_, counts := fields.Counters[op.GetAdd().GetField()]
		return op.GetAdd() != nil && !counts || op.GetMove().GetTo() != "" && lacksState(op.GetMove().Field) || op.GetSet().GetTo() != "" && lacksState(op.GetSet().Field)
	})
}

func (d doubt) mayLeaveNothing(op *api.Op) bool {
	ttl := uint64((time.Duration(op.GetExpire().GetTtlSeconds()) * time.Second).Microseconds())
	return op.GetDelete() != nil || ttl != 0 && d.id.Doubted.Since+ttl <= d.now
}

func (d doubt) inHistory(store state.Reader, head []byte, wanted *api.Append) (sign uint64, absent bool, _ error) {
	history := record.HistoryOf(head, wanted.Field, 0)
	prefix := d.prefix()
	isIts := func(e *api.Event) bool {
		return e.Event == wanted.Event && (e.Client == d.id.Client || d.id.Doubted.AnyTag && e.Seq >= d.id.Doubted.Since && strings.HasPrefix(e.Client, prefix))
	}
	first := max(history.First, history.Length+1-min(history.Length, maxEvidenceEvents))
	next := first
	for pages := 0; next <= history.Length && pages < maxEvidencePages; pages++ {
		events, err := store.Events(d.shard, d.id.Key, wanted.Field, next, history.Length)
		if errors.Is(err, state.ErrNoEvent) {
			break
		} else if err != nil {
			return 0, false, err
		}
		if i := slices.IndexFunc(events, isIts); i >= 0 {
			return events[i].Seq, false, nil
		}
		next += uint64(len(events))
	}
	return 0, first == 1 && next > history.Length, nil
}
