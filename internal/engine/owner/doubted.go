package owner

import (
	"errors"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// The outboxes of 1.1.0 made no claims. So a backup of one's file does not know under which id, if any, a write has been sent since.
// But each write has a client of its own, and its event outlasts its outcome. Its look-up brings the write.
// The lack of a sign proves nothing, and must not end the write: a sound file lacks one too.

// The search of a history is bounded.
const maxEvidenceEvents, maxEvidencePages = 10_000, 8

// answerDoubted gives a look-up its answer, unless the write that it brings has left its event.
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
	id = id.CloneVT()
	shard, sign := o.shard, uint64(0)
	o.scan(func(store state.Reader) (err error) {
		sign, err = eventOf(store, shard, id)
		return err
	}, func() {
		if sign != 0 {
			answer = &api.Answer{Outcome: api.Outcome_EXPIRED, Position: sign, Reason: "this write has left its event under another id"}
		}
		o.answerSearch(t, answer)
	})
}

// eventOf returns the seq of the event that a doubted write has left, or 0.
func eventOf(store state.Reader, shard uint32, id *api.WriteID) (uint64, error) {
	ops := id.Doubted.Write.Ops
	i := slices.IndexFunc(ops, func(op *api.Op) bool { return op.GetAppend() != nil })
	if i < 0 {
		return 0, nil
	}
	head, err := store.Head(shard, id.Key)
	if err != nil || len(head) == 0 {
		return 0, err
	}
	wanted := ops[i].GetAppend()
	history := record.HistoryOf(head, wanted.Field, 0)
	next := max(history.First, history.Length+1-min(history.Length, maxEvidenceEvents))
	for pages := 0; next <= history.Length && pages < maxEvidencePages; pages++ {
		events, err := store.Events(shard, id.Key, wanted.Field, next, history.Length)
		if errors.Is(err, state.ErrNoEvent) {
			break
		} else if err != nil {
			return 0, err
		}
		if i := slices.IndexFunc(events, func(e *api.Event) bool { return e.Client == id.Client && e.Event == wanted.Event }); i >= 0 {
			return events[i].Seq, nil
		}
		next += uint64(len(events))
	}
	return 0, nil
}
