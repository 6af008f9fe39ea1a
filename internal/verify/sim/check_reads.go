package sim

import (
	"cmp"

	"github.com/parcelwise/waybill/api"
)

// checkRead demands a state that the record has had since the read arrived, or
// just before: one with every write and erasure that any client had been shown by then.
func (w *world) checkRead(a *attempt, response *api.Response) {
	if isFeed(a.request.Key()) {
		w.checkFeedRead(a, response)
		return
	}
	l := w.ledgerOf(a.request.Key())
	switch body := response.Response.(type) {
	case *api.Response_Answer:
		if body.Answer.Outcome != api.Outcome_UNKNOWN {
			w.violate(a.promise(), "the %v gets %v", a, body.Answer)
		}
		return
	case *api.Response_Route:
		if leader := l.leaders[body.Route.Term]; leader.process == nil || leader.process.machine.String() != body.Route.Owner {
			w.violate(OneOwner, "the route %v names a node that did not lead that term", body.Route)
		}
		return
	}
	broken := a.promise()
	for _, model := range l.record(a.request.Key()).lives(a.floor) {
		least := len(model.events)
		for least > 0 && model.events[least-1].write.recorded.position > a.floor {
			least--
		}
		for count := least; count <= len(model.events); count++ {
			d := model.deadlineAfter(count)
			if !model.shows(count, a.request, w.asStored(a, response, d)) {
				continue
			} else if w.endedBefore(a, d) {
				broken = OnTime
				continue
			}
			if a.promise() == StaleReads {
				return // It may show a write that the owner has yet to apply and acknowledge, so it binds no other read.
			}
			w.reach(ReadServed)
			l.shown = max(l.shown, model.began)
			if count > least {
				l.shown = max(l.shown, model.events[count-1].write.recorded.position)
			}
			return
		}
	}
	w.violate(broken, "the %v gets %v, which the record has not been since the %d changes that clients knew of", a, response.Response, a.floor)
}

// shows reports whether the response fits the record as it was after count writes.
func (m *model) shows(count int, request *api.Request, response *api.Response) bool {
	switch body := response.Response.(type) {
	case *api.Response_History:
		return body.History.EqualVT(m.page(uint64(count), request.GetHistory()))
	case *api.Response_Record:
		return count > 0 && body.Record.EqualVT(m.after(count))
	default:
		return count == 0
	}
}

func (m *model) page(length uint64, request *api.HistoryRequest) *api.HistoryPage {
	first, limit := max(request.From, 1), uint64(cmp.Or(request.Limit, api.DefaultPageEvents))
	page := &api.HistoryPage{}
	for position := first; position <= length && position < first+limit; position++ {
		page.Events = append(page.Events, m.event(position))
	}
	if first+limit <= length {
		page.Next = first + limit
	}
	return page
}
