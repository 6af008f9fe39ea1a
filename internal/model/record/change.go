package record

import (
	"bytes"
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// An effect does not say what was asked for. So each change logs that in entry.Write.Change, less all that the rest of its write has:
//
//	[flags] [key] [answer] operations
//
// The flags are below any kind of operation, and left out if there are none.
const (
	// ofFollowUp is followed by the answer, as a follow-up has no completion record.
	ofFollowUp = 1 << iota
	// withKey is for a write that leaves no field, and so has no effect of its own.
	withKey
	ofExpiry
	// ofPart goes with ofFollowUp, and means that this is no follow-up but a part of its write.
	ofPart
	// ofImport is for the write that creates an imported record. It has no operations, and its Head is whole.
	ofImport
	anyFlags = 1<<iota - 1
)

// An operation is packed as usual, or starts with one of these. The low bits then number its field among those of the write's Head.
const (
	// shortAppend has the field and the text of the write's next event.
	shortAppend = 0x80 + iota<<5
	// shortAdd has no bounds, and is followed by the amount.
	shortAdd
	// These two lead to the state in their result. A move is followed by its condition.
	shortMove
	shortSet
	fieldBits = 1<<5 - 1
)

// ExpiryChange is entry.Write.Change for the erasure of a record whose time is up.
var ExpiryChange = []byte{ofExpiry}

// LogChange gives w its Change, for the operations that were last evaluated. W must have all else by then. It is a follow-up unless it has an answer.
func (e *Evaluator) LogChange(w *entry.Write, key, ops []byte) {
	buf := append(e.change[:0], 0)
	if len(w.Key) == 0 {
		buf = codec.AppendBytes(buf, key)
		buf[0] |= withKey
	}
	if !w.Completes() {
		buf = codec.AppendBytes(buf, e.answer)
		buf[0] |= ofFollowUp
	}
	if buf[0] == 0 {
		buf = buf[:0]
	}
	var op operation.Op
	for r := codec.NewReader(ops); r.More(); {
		start, number := len(ops)-r.Len(), byte(fieldBits+1)
		if op.Read(&r); op.Kind == operation.Move || op.Kind == operation.Set || op.Kind == operation.Add && !op.HasMin && !op.HasMax {
			number = numberOf(op.Field, w.Head)
		}
		// The events of a history that the same write deletes are not logged.
		switch end := len(ops) - r.Len(); {
		case op.Kind == operation.Append && (e.effect.Ended == nil || !deletesField(ops[end:], op.Field)):
			buf = append(buf, shortAppend)
		case number > fieldBits:
			buf = append(buf, ops[start:end]...)
		case op.Kind == operation.Add:
			buf = binary.AppendVarint(append(buf, shortAdd|number), op.Amount)
		case op.Kind == operation.Move:
			buf = codec.AppendBytes(append(buf, shortMove|number), op.From)
		default:
			buf = append(buf, shortSet|number)
		}
	}
	e.change, w.Change = buf, buf
}

// numberOf returns a field's among those of a head or a patch, or more than fieldBits if it is not among the first.
func numberOf(field, head []byte) (number byte) {
	for fields := fieldsOf(head); len(fields) > 0 && number <= fieldBits; number++ {
		name, size := skimField(fields)
		if sameName(name, field) {
			return number
		}
		fields = fields[size:]
	}
	return fieldBits + 1
}

// nameOf undoes numberOf. It returns nil if there is no such field.
func nameOf(number byte, head []byte) (name []byte) {
	fields, size := fieldsOf(head), 0
	for range number + 1 {
		name, size = skimField(fields)
		fields = fields[size:]
	}
	return name
}

func deletesField(ops, field []byte) bool {
	var op operation.Op
	for r := codec.NewReader(ops); r.More(); {
		if op.Read(&r); op.Kind == operation.Delete && bytes.Equal(op.Field, field) {
			return true
		}
	}
	return false
}

// Change reads back what a logged write did. Its bytes are the write's.
type Change struct {
	Key              []byte
	FollowUp, Expiry bool
	// Imported is set if the write's Head is a record as an import has created it.
	Imported bool

	ops, head []byte
	results   codec.Reader
	events    []entry.Event
	failed    bool
}

// Start reports whether w is a change. Refusals, notes and private records are none, nor is anything from below format 5.
func (c *Change) Start(w *entry.Write) bool {
	if len(w.Change) == 0 {
		return false
	}
	*c = Change{Key: w.Key, ops: w.Change, head: w.Head, events: w.Events}
	answer := w.Answer
	if flags := w.Change[0]; flags <= anyFlags {
		r := codec.NewReader(w.Change[1:])
		c.FollowUp, c.Expiry = flags&(ofFollowUp|ofPart) == ofFollowUp, flags&ofExpiry != 0
		c.Imported = flags&ofImport != 0
		if flags&withKey != 0 {
			c.Key = r.Bytes()
		}
		if flags&ofFollowUp != 0 {
			answer = r.Bytes()
		}
		c.ops, c.failed = w.Change[len(w.Change)-r.Len():], r.Err() != nil
	}
	c.results.Reset(answer[min(len(answer), outcomeSize):])
	return true
}

// Next reads the next operation into op, and returns its result as an encoded api.Result. It returns false at the end and on a fault.
func (c *Change) Next(op *operation.Op) (result []byte, ok bool) {
	if len(c.ops) == 0 {
		return nil, false
	}
	c.results.Uint()
	result = c.results.Bytes()
	first, r := c.ops[0], codec.NewReader(c.ops[1:])
	switch kind := first &^ fieldBits; kind {
	case shortAppend:
		for len(c.events) > 0 && c.events[0].Position == 0 {
			c.events = c.events[1:]
		}
		if c.failed = len(c.events) == 0; !c.failed {
			op.Kind, op.Field, op.Event, c.events = operation.Append, c.events[0].Field, c.events[0].Text, c.events[1:]
		}
	case shortAdd:
		op.Kind, op.Field, op.Amount = operation.Add, nameOf(first&fieldBits, c.head), protowire.DecodeZigZag(r.Uint())
		op.Min, op.Max, op.HasMin, op.HasMax, c.failed = math.MinInt64, math.MaxInt64, false, false, op.Field == nil
	case shortMove, shortSet:
		if op.Kind, op.Field = operation.Set, nameOf(first&fieldBits, c.head); kind == shortMove {
			op.Kind, op.From = operation.Move, r.Bytes()
		}
		state := codec.NewReader(result)
		c.failed, op.To = state.Uint()>>3 != resultState || op.Field == nil, state.Bytes()
	default:
		r.Reset(c.ops)
		op.Read(&r)
	}
	c.ops, c.failed = c.ops[len(c.ops)-r.Len():], c.failed || r.Err() != nil || c.results.Err() != nil
	return result, !c.failed
}

// Err reports whether the change was malformed.
func (c *Change) Err() error {
	if c.failed {
		return codec.ErrMalformed
	}
	return nil
}
