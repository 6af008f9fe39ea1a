package audit

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
)

// Porcupine's memory grows with the square of a history, so the hottest keys
// are left to the ledger.
const (
	maxSearchOps   = 10_000
	searchTimeout  = 2 * time.Second
	maxSearchLines = 40
)

func (a *auditor) sampled(key string) bool {
	return (xxhash.Sum64String(key)>>32)%a.sampleEvery == 0
}

// cell is one field of the model's record. Its kind is 0 until it is written.
type cell struct {
	kind  kind
	value value
}

// model is one copy of a record, straight from the public API.
type model struct {
	fields []*field
	index  map[string]int
}

func (a *auditor) checkLinearizable(l *ledger) {
	if len(l.fields) > api.MaxFields {
		return
	}
	m := model{fields: l.fields, index: map[string]int{}}
	for i, f := range l.fields {
		m.index[f.name] = i // Fields of one name and different kinds share a cell.
	}
	decided := a.search(l, Linearizable, porcupine.Model{
		Init:  func() any { return make([]cell, len(m.fields)) },
		Step:  func(record, input, _ any) (bool, any) { return m.step(record.([]cell), input) },
		Equal: func(x, y any) bool { return slices.Equal(x.([]cell), y.([]cell)) },
	})
	if decided && len(l.reads) > 0 {
		for _, f := range l.fields {
			f.vouch(at(l.reads[len(l.reads)-1].Sent))
		}
	}
}

// search has Porcupine order a key's operations, and reports whether it came to a verdict.
func (a *auditor) search(l *ledger, promise Promise, m porcupine.Model) (decided bool) {
	operations, evidence := operationsOf(l)
	if len(operations) == 0 || len(operations) > maxSearchOps {
		return false
	}
	result := porcupine.CheckOperationsTimeout(m, operations, searchTimeout)
	if result == porcupine.Unknown {
		a.counts.Undecided++
		return false
	}
	for _, op := range operations {
		a.tested(promise, micros(op.Call), micros(op.Return))
	}
	if result == porcupine.Illegal {
		a.broke(promise, evidence[:min(len(evidence), maxSearchLines)], "no order explains the %d operations on %s", len(operations), l.key)
	}
	return true
}

// operationsOf lets an open write end never, so that the search may put it last, unseen.
func operationsOf(l *ledger) (operations []porcupine.Operation, evidence []*exchange) {
	for _, w := range l.writes {
		// A write that another record's condition has failed says nothing about this record.
		failed := w.answer != nil && w.answer.Response.GetAnswer().Cause == api.Cause_CONDITION_FAILED &&
			w.answer.Response.GetAnswer().FailedPart == nil
		if w.content != nil && !w.ambiguous && (w.fate != refused || failed) {
			operations = append(operations, porcupine.Operation{Input: w, Call: int64(w.sent), Return: int64(max(w.sent, w.settled))})
			evidence = append(evidence, w.content)
		}
	}
	for _, x := range slices.Concat(l.reads, l.pages) {
		if maxStale(x) != 0 {
			continue
		}
		operations = append(operations, porcupine.Operation{Input: x, Call: int64(at(x.Sent)), Return: int64(at(x.Received))})
		evidence = append(evidence, x)
	}
	return operations, evidence
}

func (m model) step(record []cell, input any) (bool, []cell) {
	w, isWrite := input.(*write)
	if !isWrite {
		return m.read(record, input.(*exchange)), record
	}
	next := slices.Clone(record)
	matches := true
	for i, op := range w.ops() {
		name, _ := stepOf(op, nil)
		c := &next[m.index[name.name]]
		if !c.take(op) {
			return w.fate != applied && w.wasTold(record[m.index[name.name]].value), record
		}
		if w.results != nil {
			_, acknowledged := stepOf(op, w.results[i])
			matches = matches && c.value == acknowledged.after
		}
	}
	return matches && w.fate != refused, next
}

// wasTold reports whether a value fits the answer to a write that has failed its condition. An answer without one fits any.
func (w *write) wasTold(held value) bool {
	if w.answer == nil || w.answer.Response.GetAnswer().Current == nil {
		return true
	}
	told := w.answer.Response.GetAnswer().Current
	return held == value{number: told.GetTotal() + int64(told.GetPosition()), state: told.GetState()}
}

// take applies an add, a move or an append, unless a condition fails.
func (c *cell) take(op *api.Op) (ok bool) {
	name, s := stepOf(op, nil)
	if c.kind != 0 && c.kind != name.kind {
		return false
	}
	next := value{number: c.value.number + s.change}
	switch name.kind {
	case state:
		next = s.after
		if c.value != s.before {
			return false
		}
	case counter:
		overflowed := (next.number < c.value.number) != (s.change < 0)
		if overflowed || !within(op.GetAdd(), next.number) {
			return false
		}
	}
	*c = cell{name.kind, next}
	return true
}

func (m model) read(record []cell, x *exchange) bool {
	held := func(name fieldName) value {
		if i, ok := m.index[name.name]; ok && record[i].kind == name.kind {
			return record[i].value
		}
		return value{}
	}
	if request := x.Request.GetHistory(); request != nil {
		length := held(fieldName{history, request.Field}).number
		if shown, ok := lengthShown(x); ok {
			return length == shown
		}
		if next := x.Response.GetHistory().GetNext(); next != 0 {
			return length >= int64(next)
		}
		return length < int64(request.From)
	}
	return !slices.ContainsFunc(m.fields, func(f *field) bool { return f.in(x.Response.GetRecord()) != held(f.fieldName) })
}
