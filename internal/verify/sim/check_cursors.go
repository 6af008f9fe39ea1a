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

func cursorOf(page *api.HistoryPage) api.Cursor {
	cursor, _ := (&api.HistoryRequest{Cursor: page.GetCursor()}).Start()
	return cursor
}

// firstCursor is a cursor from before a history's first event.
type firstCursor struct {
	field   string
	emptyAt uint64
}

// endCounts bounds how many histories a field had lost when such a cursor was given, as more than one version may fit an empty page.
type endCounts struct{ least, most int }

func (w *world) noteFirstCursor(a *attempt, page *api.HistoryPage, fitting []version) {
	if emptyAt := cursorOf(page).EmptyAt; emptyAt != 0 {
		field, cursors := a.request.GetHistory().Field, w.feed(a.request.Key()).firstCursors
		ends := endCounts{fitting[0].ends[field], fitting[len(fitting)-1].ends[field]}
		if known, again := cursors[firstCursor{field, emptyAt}]; again {
			ends = endCounts{max(ends.least, known.least), min(ends.most, known.most)}
		}
		cursors[firstCursor{field, emptyAt}] = ends
	}
}

// cursorsPast is what the ledger knows of a read's cursor.
type cursorsPast struct {
	rewound bool
	// These are for a firstCursor. It is forgotten if the shard need keep nothing from its time.
	ends      endCounts
	forgotten bool
}

func (w *world) pastOf(l *ledger, a *attempt) cursorsPast {
	request := a.request.GetHistory()
	start, _ := request.Start()
	return cursorsPast{
		rewound:   (start.Incarnation != 0 || start.EmptyAt != 0) && w.lineages[lineage{l.shard, start.Lineage}] != l,
		ends:      w.feed(a.request.Key()).firstCursors[firstCursor{request.GetField(), start.EmptyAt}],
		forgotten: start.EmptyAt < l.last.times.KeptFrom,
	}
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
	if response.GetHistory().GetCursor() != "" {
		given := cursorOf(response.GetHistory())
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
	if start.Incarnation == 0 {
		if answer.Position != 0 {
			w.violate(TrueCursors, "the %v gets %v, and has seen no history", a, answer)
		}
		w.reach(FirstCursorRefused)
		return
	}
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
