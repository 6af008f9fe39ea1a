package state

import (
	"errors"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
)

// PageEvents returns the events from position first to last in the order of a request, as far as a page has room.
func PageEvents(store Reader, shard uint32, request *api.HistoryRequest, first, last uint64) ([]*api.Event, error) {
	for {
		events, err := store.Events(shard, request.Key, request.Field, first, last)
		if err != nil || !request.NewestFirst() {
			return events, err
		}
		got, wanted := uint64(len(events)), last-first+1
		if got == wanted {
			slices.Reverse(events)
			return events, nil
		}
		// The store reads forwards, so the page has filled before the newest event. Each try asks for half as many at most.
		first = last + 1 - max(1, min(got, wanted/2))
	}
}

// FillPages reads each page from its Next, which it leaves only where the room has run out. A page goes on after any gap that 1.0.0 has left.
func FillPages(store Reader, shard uint32, whole *api.KeyedRecord) (gapped bool, _ error) {
	room := api.MaxPageSize
	for _, field := range slices.Sorted(maps.Keys(whole.Events)) {
		page, length := whole.Events[field], whole.Histories[field]
		for page.Next <= length && room > 0 {
			events, err := store.Events(shard, whole.Key, field, page.Next, length)
			if gap := new(Gap); errors.As(err, &gap) {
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
