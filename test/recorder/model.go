//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/parcelwise/waybill/api"
)

// The model of one record, written from the documents.

type field struct {
	kind    byte // c, s or h
	number  int64
	text    string
	trimmed uint64
	log     *history
}

// history is one incarnation of one. Every state of it shares the events.
type history struct {
	events []*api.Event
}

type state struct {
	fields    map[string]field
	expiresAt uint64
	// by is the write that made it.
	by      *write
	ops     []*api.Op
	results []*api.Result
	// setter is the write that set its deadline.
	setter *write
	// It began no earlier than born and no later than seen, and lasted until at least used, and no longer than died.
	born, seen, used, died int64
	// shown is the start of the last strong read that showed it.
	shown int64
	// latest is the greatest died of this state and those before it.
	latest int64
}

var absent = &state{}

// apply returns the state after ops, and their results, or nil if a condition fails. Deadlines are taken from the real results.
func (s *state) apply(ops []*api.Op, by id, real []*api.Result, commit bool) (*state, []*api.Result) {
	next := &state{fields: maps.Clone(s.fields), expiresAt: s.expiresAt, setter: s.setter, ops: ops}
	if next.fields == nil {
		next.fields = map[string]field{}
	}
	var results []*api.Result
	result := func(r *api.Result) { results = append(results, r) }
	get := func(name string, kind byte) (field, bool) {
		f, has := next.fields[name]
		if !has {
			return field{kind: kind}, len(next.fields) < 128
		}
		return f, f.kind == kind
	}
	expires := false
	for i, op := range ops {
		switch op := op.Op.(type) {
		case *api.Op_Add:
			a := op.Add
			f, ok := get(a.Field, 'c')
			total := new(big.Int).Add(big.NewInt(f.number), big.NewInt(a.Amount))
			if !ok || !total.IsInt64() || a.Min != nil && total.Int64() < *a.Min || a.Max != nil && total.Int64() > *a.Max {
				return nil, nil
			}
			f.number = total.Int64()
			next.fields[a.Field] = f
			result(&api.Result{Result: &api.Result_Total{Total: f.number}})
		case *api.Op_Append:
			f, ok := get(op.Append.Field, 'h')
			if !ok {
				return nil, nil
			}
			if f.number++; commit {
				if f.log == nil {
					f.log = new(history)
				}
				f.log.events = append(f.log.events[:f.number-1], &api.Event{Position: uint64(f.number), Event: op.Append.Event, Client: by.client, Seq: by.seq})
			}
			next.fields[op.Append.Field] = f
			result(&api.Result{Result: &api.Result_Position{Position: uint64(f.number)}})
		case *api.Op_Move:
			if _, has := next.fields[op.Move.Field]; !has && op.Move.From == "" && op.Move.To == "" {
				result(&api.Result{Result: &api.Result_State{}})
				continue
			}
			f, ok := get(op.Move.Field, 's')
			if !ok || f.text != op.Move.From {
				return nil, nil
			}
			f.text = op.Move.To
			next.fields[op.Move.Field] = f
			result(&api.Result{Result: &api.Result_State{State: f.text}})
		case *api.Op_Set:
			f, ok := get(op.Set.Field, 's')
			if !ok {
				return nil, nil
			}
			f.text = op.Set.To
			next.fields[op.Set.Field] = f
			result(&api.Result{Result: &api.Result_State{State: f.text}})
		case *api.Op_Trim:
			f, has := next.fields[op.Trim.Field]
			if has && f.kind != 'h' {
				return nil, nil
			} else if has && op.Trim.Before > 0 {
				f.trimmed = max(f.trimmed, min(op.Trim.Before-1, uint64(f.number)))
				next.fields[op.Trim.Field] = f
			}
			result(&api.Result{Result: &api.Result_First{First: f.trimmed + 1}})
		case *api.Op_Delete:
			_, has := next.fields[op.Delete.Field]
			delete(next.fields, op.Delete.Field)
			result(&api.Result{Result: &api.Result_Existed{Existed: has}})
		case *api.Op_Expire:
			expires, next.expiresAt = true, 0
			if op.Expire.TtlSeconds != 0 && i < len(real) {
				next.expiresAt = real[i].GetExpiresAt()
			}
			result(&api.Result{Result: &api.Result_ExpiresAt{ExpiresAt: next.expiresAt}})
		}
	}
	if len(next.fields) == 0 {
		if expires {
			return nil, nil
		}
		next.expiresAt = 0
	}
	next.results = results
	return next, results
}

// shows reports whether a read from t0 to t1 could show a state so.
func (c *checker) shows(key string, s *state, r *api.Record, t0, t1 int64) bool {
	low, high := c.standing(key, s, t0, t1)
	if len(r.Counters)+len(r.States)+len(r.Histories) != len(s.fields) || int64(r.ExpiresAt) < low || int64(r.ExpiresAt) > high {
		return false
	}
	for name, f := range s.fields {
		counter, isCounter := r.Counters[name]
		text, isState := r.States[name]
		length, isHistory := r.Histories[name]
		if !(f.kind == 'c' && isCounter && counter == f.number || f.kind == 's' && isState && text == f.text || f.kind == 'h' && isHistory && length == uint64(f.number)) {
			return false
		}
	}
	return true
}

func (s *state) history(name string) field {
	if f := s.fields[name]; f.kind == 'h' {
		return f
	}
	return field{}
}

func (s *state) String() string {
	text := fmt.Sprintf("[born %d, died %d, expires %d:", s.born, s.died, s.expiresAt)
	for _, name := range slices.Sorted(maps.Keys(s.fields))[:min(len(s.fields), 8)] {
		f := s.fields[name]
		text += fmt.Sprintf(" %s=%c%d%s-%d", name, f.kind, f.number, f.text, f.trimmed)
	}
	return text + "]"
}

// answers reports whether a read of a history could get this response in this state.
// Of is the history that the request's cursor is known to belong to, or nil.
func (s *state) answers(h *api.HistoryRequest, r *api.Response, of *history) bool {
	f := s.history(h.Field)
	start, _ := h.Start()
	length, kept := uint64(f.number), f.trimmed+1
	// A read that waits goes on from a cursor of its own, which the record does not show.
	hidden := h.WaitMillis > 0 && h.Cursor != "" && start.Incarnation == 0
	replaced := start.Incarnation != 0 && (f.log == nil || of != nil && of != f.log)
	switch a := r.GetAnswer(); {
	case r.GetNotFound() != nil:
		return len(s.fields) == 0 && h.WaitMillis == 0 && h.Cursor == ""
	case a.GetCause() == api.Cause_REPLACED:
		if of != nil {
			return replaced && (a.Position == 0 || a.Position == uint64(len(of.events)))
		}
		return start.Incarnation != 0 || hidden
	case a.GetCause() == api.Cause_TRIMMED:
		return !replaced && a.Position == kept && (start.Position != 0 && start.Position < kept || hidden && start.Position == 0)
	case r.GetHistory() == nil, replaced, start.Position != 0 && start.Position < kept:
		return false
	case len(s.fields) == 0 && h.WaitMillis == 0 && h.Cursor == "":
		return false
	}
	if h.NewestFirst() {
		return f.answersBackwards(h, start, r.GetHistory())
	}
	page, first, count := r.GetHistory(), max(start.Position, kept), uint64(100)
	if h.Limit != 0 {
		count = min(uint64(h.Limit), 1000)
	} else if h.Last != 0 {
		count = uint64(h.Last)
		first = max(first, length+1-min(count, length))
	}
	want, size := min(count, length+1-min(first, length+1)), 0
	got := uint64(len(page.Events))
	if got > want {
		return false
	}
	for i, e := range page.Events {
		if !sameEvent(e, f.log.events[first-1+uint64(i)]) {
			return false
		}
		size += sizeOf(e.Event) + len(e.Client) + 32
	}
	if got < want && (got == 0 || h.WaitMillis == 0 && size < 448<<10) {
		return false
	}
	if h.Cursor != "" {
		cursor, ok := (&api.HistoryRequest{Cursor: page.Cursor}).Start()
		if !ok || page.Cursor == "" || cursor.Position != first+got || (cursor.Incarnation == 0) != (length == 0) ||
			start.Incarnation != 0 && cursor.Incarnation != start.Incarnation {
			return false
		}
	}
	if first+got <= length {
		return page.Next == first+got
	}
	return page.Next == 0
}

func sameEvent(a, b *api.Event) bool {
	return a.Position == b.Position && a.Event == b.Event && a.Client == b.Client && a.Seq == b.Seq
}

func sameResults(a, b []*api.Result) bool {
	return slices.EqualFunc(a, b, func(a, b *api.Result) bool {
		return string(must(a.MarshalVT())) == string(must(b.MarshalVT()))
	})
}
