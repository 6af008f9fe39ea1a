package owner

import (
	"errors"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A read of a history that names no field is the port's own, for /v1/records. It gives a record
// with the newest events of all its histories, as of one moment, and in the room of one page.

// readWithEvents starts again if a history is replaced or trimmed while the store is read.
func (o *Owner) readWithEvents(t *task, head []byte) {
	request, shown := t.call.History(), record.Show(head, o.applied.Times.Skipped)
	whole := &api.KeyedRecord{
		Key: request.Key, Found: true, Counters: shown.Counters, States: shown.States, Histories: shown.Histories, ExpiresAt: shown.ExpiresAt,
		Events: map[string]*api.HistoryPage{},
	}
	fields := slices.Sorted(maps.Keys(shown.Histories))
	var losses []func() loss
	for _, field := range fields {
		history := record.HistoryOf(head, field, o.applied.Lineage)
		if first := max(history.First, history.Length+1-min(uint64(request.Last), history.Length)); first <= history.Length {
			whole.Events[field] = &api.HistoryPage{Next: first}
			losses = append(losses, o.watchLosses(historyID{t.call.Brief().KeyID, field}))
		}
	}
	var gapped bool
	o.load(func(store state.Reader) (err error) {
		gapped, err = fillPages(store, o.shard, whole, fields)
		return err
	}, func() {
		worst := intact
		for _, lost := range losses {
			worst = max(worst, lost())
		}
		switch {
		case t.answered():
		case worst == replaced || worst == trimmed && gapped:
			o.read(t)
		default:
			o.reply(t, &api.Response{Response: &api.Response_WithEvents{WithEvents: whole}})
		}
	})
}

// fillPages reads each page from its Next, which it leaves only where the room has run out. A page goes on after any gap that 1.0.0 has left.
func fillPages(store state.Reader, shard uint32, whole *api.KeyedRecord, fields []string) (gapped bool, _ error) {
	room := api.MaxPageSize
	for _, field := range fields {
		page, length := whole.Events[field], whole.Histories[field]
		if page == nil {
			continue
		}
		for page.Next <= length && room > 0 {
			events, err := store.Events(shard, whole.Key, field, page.Next, length)
			if gap := new(state.Gap); errors.As(err, &gap) {
				gapped, page.Next = true, gap.Next
				continue
			} else if err != nil {
				return false, err
			}
			for ; len(events) > 0 && room > 0; events = events[1:] {
				page.Events, page.Next, room = append(page.Events, events[0]), page.Next+1, room-events[0].SizeVT()
			}
		}
		if page.Next > length {
			page.Next = 0
		}
	}
	return gapped, nil
}
