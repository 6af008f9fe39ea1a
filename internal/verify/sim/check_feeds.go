package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// feed is the ledger's account of a record that takes any operations. It keeps every version, and every event.
type feed struct {
	versions []version
	// incarnations has all that each field has had.
	incarnations map[string][]uint64
	// emptied is set from a write that leaves no field until the erasure that must follow it.
	emptied bool
	// firstCursors has those that were given before a first event.
	firstCursors map[firstCursor]endCounts
}

type version struct {
	// position is the ledger's when it came about, and at the simulator's time.
	position int
	at       time.Duration
	fields   map[string]feedField
	deadline
	// deleted has what the write behind this version deleted, with the events that it had appended first.
	deleted []feedField
	// ends counts the histories that each field has lost so far.
	ends map[string]int
}

// feedField is a history if it has events, and otherwise a state.
type feedField struct {
	state       string
	events      []*api.Event
	trimmed     int
	incarnation uint64
}

func isFeed(key string) bool { return slices.Contains(feedKeys, key) }

func (w *world) feed(key string) *feed {
	l := w.ledgerOf(key)
	if l.feeds[key] == nil {
		l.feeds[key] = &feed{versions: []version{{}}, incarnations: make(map[string][]uint64), firstCursors: make(map[firstCursor]endCounts)}
	}
	return l.feeds[key]
}

func (f *feed) latest() version { return f.versions[len(f.versions)-1] }

// nextVersion returns a copy of the latest version, to be changed and added.
func (w *world) nextVersion(key string) version {
	latest := w.feed(key).latest()
	next := version{position: w.ledgerOf(key).written, at: w.now, fields: make(map[string]feedField), deadline: latest.deadline}
	next.ends = make(map[string]int)
	maps.Copy(next.fields, latest.fields)
	maps.Copy(next.ends, latest.ends)
	return next
}

// evaluateOnFeed applies a write or a follow-up, unless a condition fails. It reports whether a field is left.
func (w *world) evaluateOnFeed(wr *write, e *loggedEntry) (_ *api.Answer, hasEffect bool) {
	request := wr.request
	f, next := w.feed(request.Key), w.nextVersion(request.Key)
	answer := &api.Answer{Outcome: api.Outcome_APPLIED}
	for _, op := range request.Ops {
		answer.Results = append(answer.Results, w.applyToVersion(&next, op, wr, e))
	}
	if i := slices.Index(answer.Results, nil); i >= 0 {
		return failedAt(i, f.latest().valueFor(request.Ops[i])), false
	}
	for i, op := range slices.Backward(request.Ops) {
		if op.GetExpire() != nil && len(next.fields) == 0 {
			return failedAt(i, nil), false
		}
	}
	if len(next.fields) == 0 {
		next.deadline, f.emptied = deadline{}, len(f.latest().fields) > 0
	}
	f.versions = append(f.versions, next)
	return answer, len(next.fields) > 0
}

func fieldOf(op *api.Op) string {
	return cmp.Or(op.GetAppend().GetField(), op.GetTrim().GetField(), op.GetSet().GetField(), op.GetDelete().GetField())
}

// valueFor returns what an operation that fails is told of its field.
func (v version) valueFor(op *api.Op) *api.Result {
	field, exists := v.fields[fieldOf(op)]
	if exists && field.events == nil || !exists && op.GetSet() != nil {
		return &api.Result{Result: &api.Result_State{State: field.state}}
	}
	return &api.Result{Result: &api.Result_Position{Position: uint64(len(field.events))}}
}

// applyToVersion returns nil if the operation is for a field of another kind.
func (w *world) applyToVersion(v *version, op *api.Op, wr *write, e *loggedEntry) *api.Result {
	name := fieldOf(op)
	field, existed := v.fields[name]
	isState, isHistory := existed && field.events == nil, field.events != nil
	result := &api.Result{}
	switch {
	case op.GetExpire() != nil:
		v.deadline, result = setDeadline(op.GetExpire(), wr, e)
		return result
	case op.GetDelete() != nil:
		delete(v.fields, name)
		v.deleted = append(v.deleted, field)
		if isHistory {
			v.ends[name]++
		}
		return &api.Result{Result: &api.Result_Existed{Existed: existed}}
	case op.GetTrim() != nil && !existed:
		return &api.Result{Result: &api.Result_First{First: 1}}
	case op.GetTrim() != nil && isHistory:
		for field.trimmed < len(field.events) && field.events[field.trimmed].Position < op.GetTrim().Before {
			if field.trimmed++; field.trimmed == 50 {
				w.reach(LateTrim)
			}
		}
		result.Result = &api.Result_First{First: uint64(field.trimmed + 1)}
	case op.GetSet() != nil && !isHistory:
		field.state = op.GetSet().To
		result.Result = &api.Result_State{State: field.state}
	case op.GetAppend() != nil && !isState:
		event := &api.Event{Position: uint64(len(field.events) + 1), Event: op.GetAppend().Event, Client: wr.request.Client, Seq: wr.request.Seq}
		field.events = append(slices.Clip(field.events), event)
		result.Result = &api.Result_Position{Position: event.Position}
	default:
		return nil
	}
	v.fields[name] = field
	return result
}

// recordOnFeed takes what an owner has logged of its own accord: an erasure, or a history's incarnation.
func (w *world) recordOnFeed(l *ledger, e *loggedEntry, logged *entry.Write) {
	key := string(logged.Key)
	f := w.feed(key)
	w.logf("shard %d entry %d gives %s the head %q", l.shard, e.index, key, logged.Head)
	if f.emptied && logged.Erases() {
		f.emptied = false
		w.reach(RecordEmptied)
		return
	}
	l.written++
	next := w.nextVersion(key)
	if logged.Erases() {
		w.checkErasedOnTime(key, next.deadline, e)
		l.noteChange(e, &api.Change{Key: key, Kind: api.Change_EXPIRY})
		for name, field := range next.fields {
			if field.events != nil {
				next.ends[name]++
			}
		}
		next.fields, next.deadline = nil, deadline{}
	}
	for _, name := range feedFields {
		field, given := next.fields[name], record.HistoryOf(logged.Head, name, 0).Incarnation
		if given == 0 || given == field.incarnation {
			continue
		}
		if field.incarnation != 0 || field.events == nil || slices.Contains(f.incarnations[name], given) {
			w.violate(TrueCursors, "%s of %s gets the incarnation %d, after %v", name, key, given, f.incarnations[name])
		}
		field.incarnation, f.incarnations[name] = given, append(f.incarnations[name], given)
		next.fields[name] = field
	}
	f.versions = append(f.versions, next)
}

func (w *world) checkEmptiedErased(l *ledger) {
	for _, key := range feedKeys {
		if f := l.feeds[key]; f != nil && f.emptied {
			w.violate(RightResults, "%s loses its last field, and is not erased in that entry", key)
		}
	}
}

// checkFeedRead is checkRead for a feed.
func (w *world) checkFeedRead(a *attempt, response *api.Response) {
	if response.GetAnswer().GetOutcome() == api.Outcome_UNKNOWN {
		return
	}
	l, versions := w.ledgerOf(a.request.Key()), w.feed(a.request.Key()).versions
	w.checkCursor(l, a, response)
	past := w.pastOf(l, a)
	var fitting []version
	for i, v := range versions {
		superseded := i+1 < len(versions) && versions[i+1].position <= a.floor
		if !superseded && !w.endedBefore(a, v.deadline) && v.shows(a, past, w.asStored(a, response, v.deadline)) {
			fitting = append(fitting, v)
		}
	}
	if len(fitting) > 0 && a.promise() == StaleReads {
		return
	}
	if len(fitting) > 0 {
		l.shown = max(l.shown, fitting[0].position)
		w.reachByFeedRead(a, fitting[0], response)
		w.noteFirstCursor(a, response.GetHistory(), fitting)
		return
	}
	w.violate(a.promise(), "the %v of %v gets %v, which fits no version since the %d changes that clients knew of", a, a.request.Request, response.Response, a.floor)
}

func (w *world) reachByFeedRead(a *attempt, v version, response *api.Response) {
	request, page := a.request.GetHistory(), response.GetHistory()
	switch cause := response.GetAnswer().GetCause(); {
	case cause == api.Cause_TRIMMED:
		w.reach(ReadTrimmed)
	case cause == api.Cause_REPLACED && v.fields[request.Field].events != nil:
		w.reach(CursorReplaced)
	case page == nil || request.Wait() == 0:
	case len(page.Events) == 0 && request.Cursor == api.NewCursor && (v.fields[request.Field].events != nil || cursorOf(page).EmptyAt != 0):
		// It is to wait with the cursor that it has been given, which notices if the history goes.
	case len(page.Events) == 0:
		w.reach(ReaderTimedOut)
		// A node counts from the start of the round that took the call, by a clock that drifts, or may even leap.
		if waited := w.now - a.arrived; waited < min(request.Wait(), timeout.Wait)*9/10 && !w.hasWrongClocks() {
			w.violate(ReadersWoken, "the %v is given up after %v", a, waited)
		}
	case v.at > a.arrived+200*time.Millisecond:
		w.reach(ReaderWoken)
	}
}

// shows reports whether the response to a read fits the version.
func (v version) shows(a *attempt, past cursorsPast, response *api.Response) bool {
	request := a.request.GetHistory() // It is nil for a read of the record.
	if len(v.fields) == 0 && request.Wait() == 0 && request.GetCursor() == "" {
		return response.GetNotFound() != nil
	}
	if request == nil {
		return response.GetRecord().EqualVT(v.record())
	}
	field, answer, page := v.fields[request.Field], response.GetAnswer(), response.GetHistory()
	start, _ := request.Start()
	from := cmp.Or(int(start.Position), field.trimmed+1)
	switch {
	case start.Incarnation != 0 && start.Incarnation != field.incarnation:
		return answer.GetCause() == api.Cause_REPLACED
	case past.rewound:
		return answer.GetCause() == api.Cause_REWOUND
	case start.EmptyAt != 0 && answer.GetCause() == api.Cause_REPLACED:
		return v.ends[request.Field] > past.ends.least || past.forgotten
	case start.EmptyAt != 0 && v.ends[request.Field] > past.ends.most:
		return false
	case from <= field.trimmed:
		return answer.GetCause() == api.Cause_TRIMMED && int(answer.Position) == field.trimmed+1
	case page == nil:
		return false
	case request.NewestFirst():
		return page.EqualVT(field.pageBack(request))
	case request.Last != 0:
		from = max(from, len(field.events)-int(request.Last)+1)
	}
	want := &api.HistoryPage{Events: field.events[min(from-1, len(field.events)):]}
	limit := int(cmp.Or(request.Limit, api.DefaultPageEvents))
	if request.Wait() > 0 && v.position > a.floor && len(page.Events) > 0 {
		limit = min(limit, len(page.Events)) // It may get only those that woke it, and is then told of the rest.
	}
	if len(want.Events) > limit {
		want.Events, want.Next = want.Events[:limit], uint64(from+limit)
	}
	if request.Cursor != "" {
		if field.events != nil && field.incarnation == 0 {
			return false
		}
		given := cursorOf(page)
		if field.events == nil && given.EmptyAt == 0 {
			return false
		}
		want.Cursor = api.Cursor{Incarnation: field.incarnation, Lineage: given.Lineage, Position: uint64(from + len(want.Events)), EmptyAt: given.EmptyAt}.String()
	}
	return page.EqualVT(want)
}

// pageBack returns the page for a read in the order NEWEST that has no cursor.
func (f feedField) pageBack(request *api.HistoryRequest) *api.HistoryPage {
	page := new(api.HistoryPage)
	for _, event := range slices.Backward(f.events[f.trimmed:]) {
		if request.From != 0 && event.Position > request.From {
			continue
		}
		if len(page.Events) == int(cmp.Or(request.Limit, api.DefaultPageEvents)) {
			page.Next = event.Position
			break
		}
		page.Events = append(page.Events, event)
	}
	return page
}

func (v version) record() *api.Record {
	r := &api.Record{ExpiresAt: v.due, States: map[string]string{}, Histories: map[string]uint64{}}
	for name, field := range v.fields {
		if field.events != nil {
			r.Histories[name] = uint64(len(field.events))
		} else {
			r.States[name] = field.state
		}
	}
	return r
}

// checkFeedsKept demands that a node's store has all that is kept of the feeds, and nothing else.
func (w *world) checkFeedsKept(m *machine) {
	for _, key := range feedKeys {
		shard, v := w.ledgerOf(key).shard, w.feed(key).latest()
		if m.process.core.Replica(shard) == nil {
			continue
		}
		head, err := m.disk.store.Head(shard, key)
		must(err)
		if got := record.Read(head); !got.EqualVT(v.record()) {
			w.violate(NothingLost, "%v holds %s as %v, and it should be %v", m, key, got, v.record())
		}
		for _, name := range feedFields {
			field := v.fields[name]
			events, err := keptEvents(m.disk.store, shard, key, name)
			if err != nil || !slices.EqualFunc(events, field.events[field.trimmed:], (*api.Event).EqualVT) {
				w.violate(NothingLost, "%v holds another history %s of %s", m, name, key)
			}
			for _, gone := range []uint64{uint64(field.trimmed), uint64(len(field.events) + 1)} {
				if _, err := m.disk.store.Events(shard, key, name, gone, gone); err == nil {
					w.violate(OnTime, "%v holds event %d of %s of %s, which should not exist", m, gone, name, key)
				}
			}
		}
	}
}

func keptEvents(store state.Reader, shard uint32, key, field string) ([]*api.Event, error) {
	head, err := store.Head(shard, key)
	history := record.HistoryOf(head, field, 0)
	if err != nil || history.First > history.Length {
		return nil, err
	}
	return store.Events(shard, key, field, history.First, history.Length)
}
