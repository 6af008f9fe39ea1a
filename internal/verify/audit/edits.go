package audit

import (
	"maps"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/parcelwise/waybill/api"
)

// Set, trim and delete hide what a field was before, so the ledger cannot chain their results.
// A key that has any is left to Porcupine, with a model that keeps each history's events.

func isEdit(op *api.Op) bool {
	return op.GetSet() != nil || op.GetTrim() != nil || op.GetDelete() != nil
}

func (l *ledger) isEdited() bool {
	edits := func(w *write) bool { return slices.ContainsFunc(w.ops(), isEdit) }
	return slices.ContainsFunc(l.writes, edits) || slices.ContainsFunc(l.pages, wasTrimmed)
}

func wasTrimmed(x *exchange) bool { return x.Response.GetAnswer().GetCause() == api.Cause_TRIMMED }

// wholeField is a cell, and for a history the writes of all its events.
type wholeField struct {
	cell
	events  []id
	trimmed int64
}

// wholeRecord is one copy of a record, by field.
type wholeRecord map[string]wholeField

func (a *auditor) checkEdited(l *ledger) {
	same := func(x, y wholeField) bool {
		return x.cell == y.cell && x.trimmed == y.trimmed && slices.Equal(x.events, y.events)
	}
	decided := a.search(l, Edits, porcupine.Model{
		Init:  func() any { return wholeRecord{} },
		Step:  func(record, input, _ any) (bool, any) { return record.(wholeRecord).step(input) },
		Equal: func(x, y any) bool { return maps.EqualFunc(x.(wholeRecord), y.(wholeRecord), same) },
	})
	for _, w := range l.writes {
		if decided && len(l.reads) > 0 {
			w.readBack = at(l.reads[len(l.reads)-1].Sent)
		}
	}
}

func (r wholeRecord) step(input any) (bool, wholeRecord) {
	w, isWrite := input.(*write)
	if !isWrite {
		return r.shows(input.(*exchange)), r
	}
	next, matches := maps.Clone(r), true
	for i, op := range w.ops() {
		result := next.apply(op, w.id)
		if result == nil {
			return w.fate != applied, r
		}
		matches = matches && (w.results == nil || result.EqualVT(w.results[i]))
	}
	return matches && w.fate != refused, next
}

// apply returns nil if a condition fails.
func (r wholeRecord) apply(op *api.Op, by id) *api.Result {
	if drop := op.GetDelete(); drop != nil {
		_, existed := r[drop.Field]
		delete(r, drop.Field)
		return &api.Result{Result: &api.Result_Existed{Existed: existed}}
	}
	if trim := op.GetTrim(); trim != nil {
		f, exists := r[trim.Field]
		if exists && f.kind != history {
			return nil
		}
		if exists {
			f.trimmed = max(f.trimmed, int64(min(trim.Before, uint64(f.value.number+1)))-1)
			r[trim.Field] = f
		}
		return &api.Result{Result: &api.Result_First{First: uint64(f.trimmed + 1)}}
	}
	if set := op.GetSet(); set != nil {
		op = &api.Op{Op: &api.Op_Move{Move: &api.Move{Field: set.Field, From: r[set.Field].value.state, To: set.To}}}
	}
	name, _ := stepOf(op, nil)
	f := r[name.name]
	if !f.take(op) {
		return nil
	}
	result := &api.Result{Result: &api.Result_Total{Total: f.value.number}}
	switch name.kind {
	case state:
		result.Result = &api.Result_State{State: f.value.state}
	case history:
		f.events, result.Result = append(slices.Clip(f.events), by), &api.Result_Position{Position: uint64(f.value.number)}
	}
	r[name.name] = f
	return result
}

func (r wholeRecord) shows(x *exchange) bool {
	if notFound := x.Response.GetNotFound() != nil; notFound || len(r) == 0 {
		return notFound && len(r) == 0
	}
	if request := x.Request.GetHistory(); request != nil {
		return r[request.Field].showsPage(request, x)
	}
	got := x.Response.GetRecord()
	for name, f := range r {
		if (fieldName{f.kind, name}).in(got) != f.value {
			return false
		}
	}
	return len(got.Counters)+len(got.States)+len(got.Histories) == len(r)
}

func (f wholeField) showsPage(request *api.HistoryRequest, x *exchange) bool {
	from := int64(request.From)
	if from == 0 {
		from = f.trimmed + 1
	}
	if from <= f.trimmed || wasTrimmed(x) {
		return from <= f.trimmed && x.Response.GetAnswer().GetPosition() == uint64(f.trimmed+1)
	}
	page, left := x.Response.GetHistory(), f.events[min(from-1, int64(len(f.events))):]
	if len(page.Events) > len(left) || (page.Next == 0) != (len(page.Events) == len(left)) {
		return false
	}
	return slices.EqualFunc(page.Events, left[:len(page.Events)], func(e *api.Event, by id) bool { return by == id{e.Client, e.Seq} })
}
