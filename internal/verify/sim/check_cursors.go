package sim

import (
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/followup"
)

// lineage is one that a shard has put into cursors.
type lineage struct {
	shard uint32
	id    uint64
}

// lastOf returns the events of an incarnation, as far as it has come in this ledger.
func (l *ledger) lastOf(request *api.HistoryRequest, incarnation uint64) []*api.Event {
	if f := l.feeds[request.Key]; f != nil {
		for _, v := range slices.Backward(f.versions) {
			if field := v.fields[request.Field]; field.incarnation == incarnation {
				return field.events
			}
		}
	}
	return nil
}

// deletedAt returns the length that an incarnation had when a write deleted it, or 0.
func (l *ledger) deletedAt(request *api.HistoryRequest, incarnation uint64) int {
	if f := l.feeds[request.Key]; f != nil {
		for _, v := range f.versions {
			for _, field := range v.deleted {
				if field.incarnation == incarnation {
					return len(field.events)
				}
			}
		}
	}
	return 0
}

// checkCursor demands that no two generations share a lineage, and that a reader who has lost its place is told the truth.
func (w *world) checkCursor(l *ledger, a *attempt, response *api.Response) {
	if text := response.GetHistory().GetCursor(); text != "" {
		given, _ := (&api.HistoryRequest{Cursor: text}).Start()
		if was := w.lineages[lineage{l.shard, given.Lineage}]; was != nil && was != l {
			w.violate(TrueCursors, "the %v gets a cursor of an earlier generation's lineage", a)
		}
		w.lineages[lineage{l.shard, given.Lineage}] = l
	}
	request, answer := a.request.GetHistory(), response.GetAnswer()
	if cause := answer.GetCause(); cause != api.Cause_REPLACED && cause != api.Cause_REWOUND {
		return
	}
	start, _ := request.Start()
	was, position := w.lineages[lineage{l.shard, start.Lineage}], int(answer.Position)
	seen, kept := was.lastOf(request, start.Incarnation), l.lastOf(request, start.Incarnation)
	if answer.Cause == api.Cause_REPLACED {
		if position > 0 {
			w.reach(EndTold)
		}
		if want := max(len(kept), l.deletedAt(request, start.Incarnation)); was != l && position != 0 || was == l && position != want && (position != 0 || !l.sharesEnd(start.Incarnation)) {
			w.violate(TrueCursors, "the %v gets %v, and its history had %d events", a, answer, want)
		}
		return
	}
	same := 0
	for same < min(len(seen), len(kept)) && seen[same].EqualVT(kept[same]) {
		same++
	}
	if position > same {
		w.violate(TrueCursors, "the %v gets %v, and only %d events are what they were", a, answer, same)
	}
	if position > 0 {
		w.reach(CursorRewound)
	}
	if same < min(len(seen), len(kept)) && l.recovered {
		w.reach(CursorForked)
	}
}

// sharesEnd reports whether another incarnation may have taken the place where this one's end was kept.
func (l *ledger) sharesEnd(incarnation uint64) bool {
	shares := func(other uint64) bool {
		return other != incarnation && followup.EndKey(other) == followup.EndKey(incarnation)
	}
	for _, f := range l.feeds {
		for _, incarnations := range f.incarnations {
			if slices.ContainsFunc(incarnations, shares) {
				return true
			}
		}
	}
	return false
}
