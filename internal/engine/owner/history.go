package owner

import (
	"errors"
	"fmt"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A position means one event only within an incarnation of its history and a lineage of its
// shard, so a cursor names all three. A history gets its incarnation when a reader first wants one.

// historyID names a history of one of the shard's records.
type historyID struct {
	key   call.KeyID
	field string
}

func historyOf(c *call.Call) historyID { return historyID{c.Brief().KeyID, c.History().Field} }

// sight is a history as a read has found it. If it was empty and a cursor can say so, emptyAt is that moment.
type sight struct {
	record.History
	emptyAt uint64
}

func (o *Owner) readHistory(t *task, request *api.HistoryRequest, h *head) {
	history := sight{History: record.HistoryOf(o.appliedHead(h), request.Field, o.applied.Lineage)}
	start, _ := request.Start()
	if start.Incarnation != 0 && start.Incarnation != history.Incarnation {
		o.refuseReplaced(t, start)
		return
	}
	if start.EmptyAt != 0 && start.Lineage == o.applied.Lineage && !o.noneEnded(t, start) {
		return
	}
	if refusal := o.checkStart(start, history.History); refusal != nil {
		o.answer(t, refusal)
		return
	}
	if request.Cursor != "" && history.Length == 0 {
		if !o.hasRecentMoment(t) {
			return
		}
		history.emptyAt = o.moment()
	}
	if request.Cursor != "" && history.Length > 0 && history.Incarnation == 0 {
		o.incarnate(t, request, h)
		return
	}
	o.serveHistory(t, start, history)
}

// serveHistory is for a read whose start has been checked.
func (o *Owner) serveHistory(t *task, start api.Cursor, history sight) {
	request := t.call.History()
	first, last := history.Span(start.Position, request)
	switch {
	case first <= history.Length && o.needsWholePage(t.call, first, last):
		o.readmit(o.tasks.finish(t))
	case first <= history.Length:
		o.readPage(t, history, first, last)
	case request.Cursor == api.NewCursor && (history.Incarnation != 0 || history.emptyAt != 0):
		// It waits only with a cursor of this history, which notices if that goes meanwhile. Whoever asks again has one.
		o.reply(t, o.page(request, history, first, nil))
	case o.env.Now.Mono < t.call.WaitsUntil():
		o.awaitEvent(t, history, first)
	default:
		o.reply(t, o.page(request, history, first, nil))
	}
}

// checkStart refuses a read that would skip events, or take others for those that it has seen.
func (o *Owner) checkStart(start api.Cursor, history record.History) (refusal *api.Answer) {
	switch {
	case start.Incarnation != 0 && start.Lineage != o.applied.Lineage:
		// A history knows only the lineage of its last event, which may be earlier than the shard's last. Of any other, nothing is known.
		sure := uint64(0)
		if start.Lineage == history.Parent || start.Lineage == o.applied.Parent {
			sure = history.Inherited
		}
		refusal = api.Refusal(api.Cause_REWOUND, fmt.Sprintf("the shard was restored or recovered, and events after position %d may be other ones than before", sure))
		refusal.Position = sure
	case start.EmptyAt != 0 && start.Lineage != o.applied.Lineage:
		refusal = api.Refusal(api.Cause_REWOUND, "the shard was restored or recovered, and events that came after this cursor may be lost")
	case start.Position != 0 && start.Position < history.First:
		refusal = api.Refusal(api.Cause_TRIMMED, fmt.Sprintf("the history was trimmed, and its first position is now %d", history.First))
		refusal.Position = history.First
	}
	return refusal
}

// incarnate has the read served again, once the history's incarnation has committed.
// That is a shard time later than any that an earlier history of the name can have had.
func (o *Owner) incarnate(t *task, request *api.HistoryRequest, h *head) {
	lineage := o.applied.Lineage
	if latest := record.HistoryOf(h.latest, request.Field, lineage); latest.Length > 0 && latest.Incarnation == 0 {
		o.notBefore = o.times().Time + 1
		patch := record.Incarnate(h.latest, request.Field, o.times().Time, lineage)
		var w entry.Write
		o.change(h, &record.Effect{Patch: patch}, &w)
		o.add(&w)
	}
	open := o.open()
	open.reads = append(open.reads, t)
}

func (o *Owner) readPage(t *task, history sight, first, last uint64) {
	request := t.call.History()
	var events []*api.Event
	var gap *state.Gap
	check := o.checkPage(t.call)
	read := func(store state.Reader) (err error) {
		events, err = state.PageEvents(store, o.shard, request, first, last)
		if events = check.keep(events); errors.As(err, &gap) {
			return nil
		}
		return err
	}
	lost := o.watchLosses(historyOf(t.call))
	o.load(read, func() {
		switch loss := lost(); {
		case t.answered():
		case loss == replaced || loss == trimmed && gap != nil:
			o.read(t)
		case check.overran:
			o.readmit(o.tasks.finish(t))
		case gap == nil:
			o.reply(t, o.page(request, history, first, events))
		case request.NewestFirst() && gap.Next <= last:
			o.readPage(t, history, gap.Next, last)
		case !request.NewestFirst() && gap.First > first && request.Last == 0:
			o.readPage(t, history, first, gap.First-1)
		default:
			o.answer(t, gapRefusal(gap.First, min(gap.Next, history.Length+1)))
		}
	})
}

// gapRefusal is for events that the head has, and the store has not. 1.0.0 could lose a trim from the head, or events
// from the store, and a forced recovery takes a copy that lacks events if there is no other.
// Nothing tells which, so no read passes over them: journal/bugs/upgraded-record-loses-sound-events.md.
func gapRefusal(first, next uint64) *api.Answer {
	refusal := api.Refusal(api.Cause_TRIMMED, fmt.Sprintf("the events from position %d were lost, or trimmed under version 1.0.0, and the history goes on at %d", first, next))
	refusal.Position = next
	return refusal
}

func (o *Owner) page(request *api.HistoryRequest, history sight, first uint64, events []*api.Event) *api.Response {
	page, next := history.Page(request, events), first+uint64(len(events))
	if request.NewestFirst() {
		next = page.Next
	}
	if request.Cursor != "" && next != 0 {
		page.Cursor = api.Cursor{Incarnation: history.Incarnation, Lineage: o.applied.Lineage, Position: next, EmptyAt: history.emptyAt}.String()
	}
	return &api.Response{Response: &api.Response_History{History: page}}
}

// loss is the worst that a change does to a history's events.
type loss uint8

const (
	intact loss = iota
	trimmed
	// replaced means that positions may be used again.
	replaced
)

type historyLoss struct {
	id   historyID
	loss loss
}

func (e *batch) lose(id historyID, what loss) { e.losses = append(e.losses, historyLoss{id, what}) }

// paging counts the pages of a history that are being read from the store, and the changes that have been applied meanwhile.
type paging struct {
	pages   int
	changes [replaced + 1]int
}

// watchLosses returns a function to be called once, which reports the history's worst loss since.
func (o *Owner) watchLosses(key historyID) (lost func() loss) {
	if o.paging == nil {
		o.paging = make(map[historyID]*paging)
	}
	p := o.paging[key]
	if p == nil {
		p = &paging{}
		o.paging[key] = p
	}
	p.pages++
	before := p.changes
	return func() loss {
		p.pages--
		if p.pages == 0 {
			delete(o.paging, key)
		}
		if len(o.paging) == 0 {
			o.paging = nil
		}
		worst := replaced
		for worst > intact && p.changes[worst] == before[worst] {
			worst--
		}
		return worst
	}
}
