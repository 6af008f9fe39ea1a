package record

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// Effect is what a write does to its record. It is valid until the evaluator's next use.
type Effect struct {
	// No patch can remove a field, so after a delete Patch is a whole head. It is empty if no field is left.
	Patch  []byte
	Events []entry.Event
	// Answer is an encoded api.Answer, with a result for each operation.
	Answer []byte
	// Ended has the histories that the write has deleted.
	Ended []Ended
	// firstAt is the offset among the head's fields of the first that the write has used.
	firstAt int
}

// ApplyTo is Apply for the head that the effect was worked out on.
func (e *Effect) ApplyTo(head []byte) []byte { return apply(head, e.Patch, e.firstAt) }

// Evaluator works out effects. It holds scratch space, for one goroutine.
type Evaluator struct {
	// old has the head's fields, and next is the offset of the one after the last that was found.
	old  []byte
	next int
	// had is their number, or -1 if they have not been counted. Added is by how many the record has grown.
	had, added int
	// fields are those that the operations have used so far.
	fields []field
	events []entry.Event
	patch  []byte
	answer answer
	change []byte
	effect Effect
	op     operation.Op

	// room is where those lists start out, so that an evaluator can be prefetched in one piece.
	room struct {
		answer [48]byte
		patch  [96]byte
		change [32]byte
		events [1]entry.Event
		fields [2]field
	}

	// importLength is the final length of the history that Import is appending to, and otherwise 0.
	importLength uint64
	importOps    []byte
}

// Evaluate returns the effect of packed operations on a record, or the
// condition that one of them failed. It does not change head. Now has the
// shard's times, at which the record must not have expired.
func (e *Evaluator) Evaluate(head, ops []byte, now *entry.Times, lineage uint64) (*Effect, error) {
	if e.fields == nil {
		e.fields, e.events, e.patch, e.answer = e.room.fields[:], e.room.events[:], e.room.patch[:], e.room.answer[:]
		e.change = e.room.change[:]
	}
	e.old, e.fields, e.events = fieldsOf(head), e.fields[:0], e.events[:0]
	e.next, e.had, e.added, e.effect.firstAt = 0, -1, 0, 0
	e.effect.Ended = nil
	e.answer.begin()
	ttl, expires, deletes := uint64(0), false, false
	op := &e.op
	for r := codec.NewReader(ops); r.More(); {
		var err error
		switch op.Read(&r); op.Kind {
		case operation.Add:
			err = e.add(op)
		case operation.Append:
			err = e.append(op, lineage)
		case operation.Move, operation.Set:
			err = e.move(op)
		case operation.Trim:
			err = e.trim(op)
		case operation.Delete:
			e.delete(op)
			deletes = true
		case operation.Expire:
			ttl, expires = op.TTLSeconds, true
			e.answer.addNumber(resultExpiresAt, deadline(ttl, now.Time))
		}
		if err != nil {
			return nil, err
		}
	}
	if (deletes || len(head) == 0) && e.count() == 0 {
		if expires {
			return nil, errNoRecord
		}
		e.effect = Effect{Answer: e.answer, Ended: e.effect.Ended}
		return &e.effect, nil
	}
	if expires {
		e.patch = AppendExpiry(e.patch[:0], ExpiresAt(head), deadline(ttl, now.Odometer()))
	} else {
		e.patch = keepExpiry(e.patch[:0], head)
	}
	e.patch = appendFields(append(e.patch, patchMark), e.fields)
	if deletes {
		e.patch = without(Under(e.patch, head), e.fields)
	}
	e.effect.Patch, e.effect.Events, e.effect.Answer = e.patch, e.events, e.answer
	return &e.effect, nil
}

func (e *Evaluator) add(op *operation.Op) error {
	f, err := e.field(op.Field, counter)
	if err != nil {
		return err
	}
	total := f.number + op.Amount
	switch {
	case (total > f.number) != (op.Amount > 0):
		return fmt.Errorf("%s is %d, and adding %d would overflow it", op.Field, f.number, op.Amount)
	case total < op.Min:
		return fmt.Errorf("%s would be %d, which is below the minimum of %d", op.Field, total, op.Min)
	case total > op.Max:
		return fmt.Errorf("%s would be %d, which is above the maximum of %d", op.Field, total, op.Max)
	}
	f.number = total
	e.answer.addNumber(resultTotal, uint64(total))
	return nil
}

func (e *Evaluator) append(op *operation.Op, lineage uint64) error {
	f, err := e.field(op.Field, history)
	if err != nil {
		return err
	}
	if f.notes.importing != 0 {
		if e.importLength == 0 {
			return errUnfinished(f)
		} else if e.importLength == uint64(f.number)+1 {
			f.notes.importing = 0
		}
	}
	f.inherit(lineage)
	f.number++
	position := uint64(f.number)
	e.events = append(e.events, entry.Event{Field: f.name, Position: position, Text: op.Event})
	e.answer.addNumber(resultPosition, position)
	return nil
}

// move is also for a set, which has no condition.
func (e *Evaluator) move(op *operation.Op) error {
	if op.Kind == operation.Move && len(op.From)+len(op.To) == 0 && e.find(op.Field).kind == absent {
		e.answer.addState(nil) // This is only a check, so it must not create the field, or the record.
		return nil
	}
	f, err := e.field(op.Field, state)
	if err != nil {
		return err
	}
	if op.Kind == operation.Move && !bytes.Equal(f.state, op.From) {
		return fmt.Errorf("%s is %q, not %q", op.Field, f.state, op.From)
	}
	f.state = op.To
	e.answer.addState(op.To)
	return nil
}

func (e *Evaluator) trim(op *operation.Op) error {
	f := e.find(op.Field)
	if f.kind != absent && f.kind != history {
		return wrongKind(f, history)
	}
	if before := min(op.Before, uint64(f.number)+1); before > f.notes.trimmed+1 {
		f.notes.trimmed = before - 1
		e.events = append(e.events, entry.Drop(f.name, before))
	}
	e.answer.addNumber(resultFirst, f.notes.trimmed+1)
	return nil
}

func (e *Evaluator) delete(op *operation.Op) {
	f := e.find(op.Field)
	existed := f.kind != absent
	if existed {
		e.added--
	}
	if f.kind == history {
		// No write may have two events at one position.
		e.events = slices.DeleteFunc(e.events, func(event entry.Event) bool { return bytes.Equal(event.Field, op.Field) })
		e.events = append(e.events, entry.Drop(f.name, entry.All))
		e.effect.Ended = append(e.effect.Ended, f.ended())
	}
	*f = field{name: f.name}
	e.answer.addNumber(resultExisted, protowire.EncodeBool(existed))
}

// count returns how many fields the record has by now.
func (e *Evaluator) count() int {
	if e.had < 0 {
		e.had = countFields(e.old)
	}
	return e.had + e.added
}

// field finds a field, or adds it. Its first use fixes its kind.
func (e *Evaluator) field(name []byte, want kind) (*field, error) {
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
func (e *Evaluator) find(name []byte) *field {
	for i := range e.fields {
		if sameName(e.fields[i].name, name) {
			return &e.fields[i]
		}
	}
	e.fields = append(e.fields, field{})
	f := &e.fields[len(e.fields)-1]
	at, size := findField(e.old, name, e.next)
	if size > 0 {
		r := codec.NewReader(e.old[at:])
		f.read(&r)
		e.next = at + size
	}
	if len(e.fields) == 1 {
		e.effect.firstAt = at
	}
	// The head may be patched while the effect's events still name the field.
	f.name = name
	return f
}

func wrongKind(f *field, want kind) error {
	return fmt.Errorf("%s is a %s, not a %s", f.name, f.kind, want)
}
