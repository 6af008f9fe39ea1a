package record

import (
	"fmt"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// Effect is what a write does to its record.
type Effect struct {
	// Patch and Events are valid until the evaluator's next use.
	Patch   []byte
	Events  []entry.Event
	Results []*api.Result
}

// Evaluator works out effects. It only holds scratch space, for one goroutine.
type Evaluator struct {
	head []byte
	// fields are those that the operations have used so far, and added counts the new ones.
	fields []field
	added  int
	events []entry.Event
	patch  []byte
}

// Evaluate returns the effect of checked operations on a record, or the
// condition that one of them failed. It does not change head. Now is the
// shard's time, at which the record must not have expired.
func (e *Evaluator) Evaluate(head []byte, ops []*api.Op, now uint64) (Effect, error) {
	e.head, e.fields, e.added, e.events = head, e.fields[:0], 0, e.events[:0]
	expiresAt := ExpiresAt(head)
	results := make([]*api.Result, len(ops))
	for i, op := range ops {
		var err error
		switch op := op.Op.(type) {
		case *api.Op_Add:
			results[i], err = e.add(op.Add)
		case *api.Op_Append:
			results[i], err = e.append(op.Append)
		case *api.Op_Move:
			results[i], err = e.move(op.Move)
		case *api.Op_Expire:
			expiresAt = deadline(op.Expire, now)
			results[i] = &api.Result{Result: &api.Result_ExpiresAt{ExpiresAt: expiresAt}}
		}
		if err != nil {
			return Effect{}, err
		}
	}
	if len(head) == 0 && len(e.fields) == 0 {
		return Effect{}, errNoRecord
	}
	e.patch = AppendExpiry(e.patch[:0], ExpiresAt(head), expiresAt)
	e.patch = appendFields(append(e.patch, patchMark), e.fields)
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

func (e *Evaluator) append(op *api.Append) (*api.Result, error) {
	f, err := e.field(op.Field, history)
	if err != nil {
		return nil, err
	}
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

// field finds a field, or adds it. Its first use fixes its kind.
func (e *Evaluator) field(name string, want kind) (*field, error) {
	i := 0
	for i < len(e.fields) && string(e.fields[i].name) != name {
		i++
	}
	if i == len(e.fields) {
		f, found := decodeField(e.head, name)
		if !found {
			if countFields(fieldsOf(e.head))+e.added == api.MaxFields {
				return nil, fmt.Errorf("the record already has %d fields, which is the limit", api.MaxFields)
			}
			f.kind = want
			e.added++
		}
		// The head may be patched while the effect's events still name the field.
		f.name = codec.View(name)
		e.fields = append(e.fields, f)
	}
	f := &e.fields[i]
	if f.kind != want {
		return nil, fmt.Errorf("%s is a %s, not a %s", name, f.kind, want)
	}
	return f, nil
}
