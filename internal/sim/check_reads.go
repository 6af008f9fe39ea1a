package sim

import (
	"cmp"

	"github.com/parcelwise/waybill/api"
)

// checkRead demands a state that the record has had since the read arrived,
// or just before: one with every write that any client had been shown by then.
func (w *world) checkRead(a *attempt, response *api.Response) {
	l := w.ledgerOf(a.request.Key())
	model := l.record(a.request.Key())
	least := len(model.events)
	for least > 0 && model.events[least-1].write.recorded.position > a.floor {
		least--
	}

	// count is how many of the record's writes the response shows.
	var count int
	switch body := response.Response.(type) {
	case *api.Response_Answer:
		if body.Answer.Outcome != api.Outcome_UNKNOWN {
			w.violate(StrongReads, "the %v gets %v", a, body.Answer)
		}
		return
	case *api.Response_Route:
		if leader := l.leaders[body.Route.Term]; leader.process == nil || leader.process.machine.String() != body.Route.Owner {
			w.violate(OneOwner, "the route %v names a node that did not lead that term", body.Route)
		}
		return
	case *api.Response_History:
		count = w.checkPage(a, model, least, body.History)
	case *api.Response_Record:
		count = int(body.Record.Counters[counterField])
		if count < 1 || count > len(model.events) || !body.Record.EqualVT(model.after(count)) {
			w.violate(StrongReads, "the %v gets %v, which the record never was", a, body.Record)
		}
	}
	if count < least {
		w.violate(StrongReads, "the %v shows %d writes, and clients knew of %d before it", a, count, least)
	}
	w.reach(ReadServed)
	if count > least {
		l.shown = max(l.shown, model.events[count-1].write.recorded.position)
	}
}

// checkPage returns the shortest length of the history, from least on, that fits the page.
func (w *world) checkPage(a *attempt, model *model, least int, page *api.HistoryPage) int {
	request := a.request.GetHistory()
	first, limit := max(request.From, 1), uint64(cmp.Or(request.Limit, api.DefaultPageEvents))
	for length := uint64(least); length <= uint64(len(model.events)); length++ {
		expected := &api.HistoryPage{}
		for position := first; position <= length && position < first+limit; position++ {
			expected.Events = append(expected.Events, model.event(position))
		}
		if first+limit <= length {
			expected.Next = first + limit
		}
		if page.EqualVT(expected) {
			return int(length)
		}
	}
	w.violate(StrongReads, "the %v gets the page %v, which fits no history of %d events or more", a, page, least)
	return 0
}
