package record

import (
	"cmp"

	"github.com/parcelwise/waybill/api"
)

// Span returns the positions of the page that a request wants, from a position or else 0. It has none if first is above the length.
func (h History) Span(from uint64, request *api.HistoryRequest) (first, last uint64) {
	count := uint64(min(cmp.Or(request.Last, request.Limit, api.DefaultPageEvents), api.MaxPageEvents))
	if request.NewestFirst() {
		h.Length = min(h.Length, cmp.Or(from, h.Length))
		return h.newest(count), h.Length
	}
	first = cmp.Or(from, h.First)
	if request.Last != 0 {
		first = max(first, h.newest(count))
	}
	return first, min(h.Length, first+count-1)
}

// Page returns the page with some events, which are in the request's order.
func (h History) Page(request *api.HistoryRequest, events []*api.Event) *api.HistoryPage {
	page := &api.HistoryPage{Events: events}
	if len(events) == 0 {
		return page
	}
	switch end := events[len(events)-1].Position; {
	case request.NewestFirst() && end > h.First:
		page.Next = end - 1
	case !request.NewestFirst() && end < h.Length:
		page.Next = end + 1
	}
	return page
}

// newest returns the position of the first of the last so many events.
func (h History) newest(count uint64) uint64 { return max(h.First, h.Length+1-min(count, h.Length)) }

// ShowWithPages returns a record with an empty page for each history that has events. Its Next is the first of the last so many.
func ShowWithPages(key string, head []byte, skipped uint64, last uint32) *api.KeyedRecord {
	shown := Show(head, skipped)
	whole := &api.KeyedRecord{
		Key: key, Found: true, Counters: shown.Counters, States: shown.States, Histories: shown.Histories, ExpiresAt: shown.ExpiresAt,
		Events: map[string]*api.HistoryPage{},
	}
	for field, length := range shown.Histories {
		if first := HistoryOf(head, field, 0).newest(uint64(last)); first <= length {
			whole.Events[field] = &api.HistoryPage{Next: first}
		}
	}
	return whole
}

// ManyPages returns about how many pages of the usual size it takes to fill in what ShowWithPages gave, or 0 if that is only a few.
func ManyPages(whole *api.KeyedRecord) (pages int) {
	for field, page := range whole.Events {
		pages += 1 + int(whole.Histories[field]-page.Next)/api.DefaultPageEvents
	}
	if pages <= api.MaxPageEvents/api.DefaultPageEvents {
		return 0
	}
	return pages
}
