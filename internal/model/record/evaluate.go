package record

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// Effect is what a write does to its record.
type Effect struct {
	// Patch and Events are valid until the evaluator's next use. No patch can remove a field,
	// so after a delete Patch is a whole head. It is empty if no field is left.
	Patch   []byte
	Events  []entry.Event
	Results []*api.Result
}

// Evaluator works out effects. It only holds scratch space, for one goroutine.
type Evaluator struct {
	head []byte
	// fields are those that the operations have used so far, and added is by how many the record has grown.
	fields []field
	added  int
	events []entry.Event
	patch  []byte
}

// Evaluate returns the effect of checked operations on a record, or the
// condition that one of them failed. It does not change head. Now is the
// shard's time, at which the record must not have expired.
func (e *Evaluator) Evaluate(head []byte, ops []*api.Op, now, lineage uint64) (Effect, error) {
	e.head, e.fields, e.added, e.events = head, e.fields[:0], 0, e.events[:0]
	expiresAt, expires, deletes := ExpiresAt(head), false, false
	results := make([]*api.Result, len(ops))
	for i, op := range ops {
		var err error
		switch op := op.Op.(type) {
		case *api.Op_Add:
			results[i], err = e.add(op.Add)
		case *api.Op_Append:
			results[i], err = e.append(op.Append, lineage)
		case *api.Op_Move:
			results[i], err = e.move(op.Move)
		case *api.Op_Set:
			results[i], err = e.set(op.Set)
		case *api.Op_Trim:
			results[i], err = e.trim(op.Trim)
		case *api.Op_Delete:
			results[i], deletes = e.delete(op.Delete), true
		case *api.Op_Expire:
			expiresAt, expires = deadline(op.Expire, now), true
			results[i] = &api.Result{Result: &api.Result_ExpiresAt{ExpiresAt: expiresAt}}
		}
		if err != nil {
			return Effect{}, err
		}
	}
	if (deletes || len(head) == 0) && e.count() == 0 {
		if expires {
			return Effect{}, errNoRecord
		}
		return Effect{Results: results}, nil
	}
	e.patch = AppendExpiry(e.patch[:0], ExpiresAt(head), expiresAt)
	e.patch = appendFields(append(e.patch, patchMark), e.fields)
	if deletes {
		e.patch = without(Under(e.patch, head), e.fields)
	}
	return Effect{Patch: e.patch, Events: e.events, Results: results}, nil
}

func (e *Evaluator) add(op *api.Add) (*api.Result, error) {
	f, err := e.field(op.Field, counter)
	if err != nil {
		return nil, err
	}
	total := f.number + op.Amount
	switch {
	case (total > f.number) != (op.Amount > 0):
		return nil, fmt.Errorf("%s is %d, and adding %d would overflow it", op.Field, f.number, op.Amount)
	case op.Min != nil && total < *op.Min:
		return nil, fmt.Errorf("%s would be %d, which is below the minimum of %d", op.Field, total, *op.Min)
	case op.Max != nil && total > *op.Max:
		return nil, fmt.Errorf("%s would be %d, which is above the maximum of %d", op.Field, total, *op.Max)
	}
	f.number = total
	return &api.Result{Result: &api.Result_Total{Total: total}}, nil
}

func (e *Evaluator) append(op *api.Append, lineage uint64) (*api.Result, error) {
	f, err := e.field(op.Field, history)
	if err != nil {
		return nil, err
	}
	f.inherit(lineage)
	f.number++
	position := uint64(f.number)
	e.events = append(e.events, entry.Event{Field: f.name, Position: position, Text: codec.View(op.Event)})
	return &api.Result{Result: &api.Result_Position{Position: position}}, nil
}

func (e *Evaluator) move(op *api.Move) (*api.Result, error) {
	f, err := e.field(op.Field, state)
	if err != nil {
		return nil, err
	}
	if string(f.state) != op.From {
		return nil, fmt.Errorf("%s is %q, not %q", op.Field, f.state, op.From)
	}
	f.state = codec.View(op.To)
	return &api.Result{Result: &api.Result_State{State: op.To}}, nil
}

func (e *Evaluator) set(op *api.Set) (*api.Result, error) {
	f, err := e.field(op.Field, state)
	if err != nil {
		return nil, err
	}
	f.state = codec.View(op.To)
	return &api.Result{Result: &api.Result_State{State: op.To}}, nil
}

func (e *Evaluator) trim(op *api.Trim) (*api.Result, error) {
	f := e.find(op.Field)
	if f.kind != absent && f.kind != history {
		return nil, wrongKind(f, history)
	}
	if before := min(op.Before, uint64(f.number)+1); before > f.notes.trimmed+1 {
		f.notes.trimmed = before - 1
		e.events = append(e.events, entry.Drop(f.name, before))
	}
	return &api.Result{Result: &api.Result_First{First: f.notes.trimmed + 1}}, nil
}

func (e *Evaluator) delete(op *api.Delete) *api.Result {
	f := e.find(op.Field)
	existed := f.kind != absent
	if existed {
		e.added--
	}
	if f.kind == history {
		// No write may have two events at one position.
		e.events = slices.DeleteFunc(e.events, func(event entry.Event) bool { return string(event.Field) == op.Field })
		e.events = append(e.events, entry.Drop(f.name, entry.All))
	}
	*f = field{name: f.name}
	return &api.Result{Result: &api.Result_Existed{Existed: existed}}
}

// count returns how many fields the record has by now.
func (e *Evaluator) count() int { return countFields(fieldsOf(e.head)) + e.added }

// field finds a field, or adds it. Its first use fixes its kind.
func (e *Evaluator) field(name string, want kind) (*field, error) {
	f := e.find(name)
	if f.kind == absent {
		if e.count() == api.MaxFields {
			return nil, fmt.Errorf("the record already has %d fields, which is the limit", api.MaxFields)
		}
		f.kind = want
		e.added++
	}
	if f.kind != want {
		return nil, wrongKind(f, want)
	}
	return f, nil
}

// find returns a field as the operations have left it, which may be absent.
func (e *Evaluator) find(name string) *field {
	for i := range e.fields {
		if string(e.fields[i].name) == name {
			return &e.fields[i]
		}
	}
	f := decodeField(e.head, name)
	// The head may be patched while the effect's events still name the field.
	f.name = codec.View(name)
	e.fields = append(e.fields, f)
	return &e.fields[len(e.fields)-1]
}

func wrongKind(f *field, want kind) error {
	return fmt.Errorf("%s is a %s, not a %s", f.name, f.kind, want)
}
