package stale

import (
	"errors"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// query is the part of a read that runs beside the rounds. It leaves neither a record nor a response for what only
// the owner can say: that a record has expired, or that events were trimmed.
type query struct {
	shard   uint32
	key     string
	history *api.HistoryRequest
	// skipped is the shard's, and odometer the most that it may show by now.
	skipped, odometer uint64
	// manyPages is set if the read is long. It then reads no events, unless it has waited for its turn.
	manyPages int
	hasTurn   bool

	record   []byte
	response *api.Response
}

func (q *query) run(store state.Reader) error {
	head, err := store.Head(q.shard, q.key)
	switch {
	case err != nil || record.Expired(head, q.odometer):
	case len(head) == 0:
		q.response = &api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}}
	case q.history == nil:
		q.record = record.AppendMessage(make([]byte, 0, 2*len(head)), head, q.skipped)
	case q.history.Field == "":
		err = q.readWithEvents(store, head)
	default:
		err = q.readPage(store, record.HistoryOf(head, q.history.Field, 0))
	}
	if errors.Is(err, state.ErrNoEvent) {
		return nil
	}
	return err
}

func (q *query) readWithEvents(store state.Reader, head []byte) error {
	whole := record.ShowWithPages(q.key, head, q.skipped, q.history.Last)
	if q.manyPages = record.ManyPages(whole); q.needsTurn() {
		return nil
	}
	gapped, err := state.FillPages(store, q.shard, whole)
	if !gapped && err == nil {
		q.response = &api.Response{Response: &api.Response_WithEvents{WithEvents: whole}}
	}
	return err
}

func (q *query) needsTurn() bool { return q.manyPages > 0 && !q.hasTurn }

func (q *query) readPage(store state.Reader, history record.History) (err error) {
	if q.history.From != 0 && q.history.From < history.First {
		return nil
	}
	var events []*api.Event
	first, last := history.Span(q.history.From, q.history)
	if first <= history.Length {
		if events, err = state.PageEvents(store, q.shard, q.history, first, last); err != nil {
			return err
		}
	}
	q.response = &api.Response{Response: &api.Response_History{History: history.Page(q.history, events)}}
	return nil
}
