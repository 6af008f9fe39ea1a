package audit

import (
	"slices"

	"github.com/parcelwise/waybill/api"
)

// lengthShown returns the history's length, if x was its last page.
func lengthShown(x *exchange) (int64, bool) {
	page := x.Response.GetHistory()
	events := page.GetEvents()
	switch {
	case page.GetNext() != 0:
		return 0, false
	case len(events) > 0:
		return int64(events[len(events)-1].Position), true
	}
	return 0, x.Response.GetNotFound() != nil || x.Request.GetHistory().From <= 1
}

// slot is a place in one of a key's histories.
type slot struct {
	field    string
	position uint64
}

// tenant is the event that an answer or a page put in a slot.
type tenant struct {
	id
	event  string
	source *exchange
}

// checkPages checks that each event read is the one that was acknowledged
// there, and that every other belongs to an open write and appears only once.
func (a *auditor) checkPages(l *ledger) {
	if len(l.pages) == 0 {
		return
	}
	tenants := map[slot]tenant{}
	for _, w := range l.writes {
		for i, result := range w.results {
			if op := w.ops()[i].GetAppend(); op != nil {
				tenants[slot{op.Field, result.GetPosition()}] = tenant{w.id, op.Event, w.answer}
			}
		}
	}
	unplaced := map[*write][]*api.Op{}
	for _, x := range l.pages {
		request, events := x.Request.GetHistory(), x.Response.GetHistory().GetEvents()
		first := tenants[slot{request.Field, request.From}].source
		if len(events) == 0 && request.From > 1 && first != nil && maxStale(first) == 0 && first.Received.Before(x.Sent) {
			a.broke(freshness(x), shown(first, x), "a page of %s ends before an event that was already known", l.key)
		}
		for _, event := range events {
			here, seen := slot{request.Field, event.Position}, tenant{id{event.Client, event.Seq}, event.Event, x}
			known, taken := tenants[here]
			if taken && known.id == seen.id && known.event == seen.event {
				continue
			}
			if taken {
				a.broke(Saved, shown(known.source, x), "position %d of %s in %s no longer holds the event that it held", here.position, here.field, l.key)
			}
			tenants[here] = seen
			if !taken || known.id != seen.id {
				a.checkNewcomer(l, here, seen, unplaced)
			}
		}
	}
}

// checkNewcomer checks an event that no answer put at its position.
func (a *auditor) checkNewcomer(l *ledger, here slot, t tenant, unplaced map[*write][]*api.Op) {
	w := l.byID[t.id]
	if w == nil {
		a.broke(Once, shown(t.source), "position %d of %s in %s holds an event that nobody sent", here.position, here.field, l.key)
		return
	}
	evidence := shown(w.content, w.answer, t.source)
	if w.fate == refused {
		a.broke(NeverApplied, evidence, "%v was refused, yet is at position %d of %s in %s", w, here.position, here.field, l.key)
		return
	}
	ops, started := unplaced[w]
	if !started && w.results == nil {
		ops = slices.Clone(w.ops())
	}
	i := slices.IndexFunc(ops, func(op *api.Op) bool {
		return op.GetAppend().GetField() == here.field && op.GetAppend().GetEvent() == t.event
	})
	if i < 0 {
		a.broke(Once, evidence, "%v has an extra event, at position %d of %s in %s", w, here.position, here.field, l.key)
		return
	}
	unplaced[w] = slices.Delete(ops, i, i+1)
}
