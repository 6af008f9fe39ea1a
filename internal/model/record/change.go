package record

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// An effect does not say what was asked for. So each change logs that in entry.Write.Change, less all that
// the rest of its write has: an append is one byte, and a move or a set lacks the state that its result gives.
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
	anyFlags = 1<<iota - 1

	// nextEvent stands for an append whose field and text are those of the write's next event.
	nextEvent operation.Kind = 'A'
)

// ExpiryChange is entry.Write.Change for the erasure of a record whose time is up.
var ExpiryChange = []byte{ofExpiry}

// abridge appends packed operations as a change logs them. An event whose history the same write deletes is logged only here.
func abridge(buf, ops []byte, anyDelete bool) []byte {
	var op operation.Op
	for r := codec.NewReader(ops); r.More(); {
		start := len(ops) - r.Len()
		op.Read(&r)
		switch end := len(ops) - r.Len(); {
		case op.Kind == operation.Move, op.Kind == operation.Set:
			buf = append(buf, ops[start:end-protowire.SizeBytes(len(op.To))]...)
		case op.Kind == operation.Append && !(anyDelete && deletesField(ops[end:], op.Field)):
			buf = append(buf, byte(nextEvent))
		default:
			buf = append(buf, ops[start:end]...)
		}
	}
	return buf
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

// WriteChange returns entry.Write.Change for the client's write that has this effect on a key.
func (e *Effect) WriteChange(key []byte) []byte {
	if len(e.Patch) > 0 {
		return e.abridged
	}
	return e.appendChange(nil, 0, key)
}

// AppendFollowUpChange is WriteChange for a follow-up.
func (e *Effect) AppendFollowUpChange(buf, key []byte) []byte {
	return e.appendChange(buf, ofFollowUp, key)
}

func (e *Effect) appendChange(buf []byte, flags byte, key []byte) []byte {
	if len(e.Patch) > 0 {
		buf = append(buf, flags)
	} else {
		buf = codec.AppendBytes(append(buf, flags|withKey), key)
	}
	if flags&ofFollowUp != 0 {
		buf = codec.AppendBytes(buf, e.Answer)
	}
	return append(buf, e.abridged...)
}

// Change reads back what a logged write did. Its bytes are the write's.
type Change struct {
	Key              []byte
	FollowUp, Expiry bool

	ops     []byte
	results codec.Reader
	events  []entry.Event
	failed  bool
}

// Start reports whether w is a change. Refusals, notes and private records are none, nor is anything from below format 5.
func (c *Change) Start(w *entry.Write) bool {
	if len(w.Change) == 0 {
		return false
	}
	*c = Change{Key: w.Key, ops: w.Change, events: w.Events}
	answer := w.Answer
	if flags := w.Change[0]; flags <= anyFlags {
		r := codec.NewReader(w.Change[1:])
		c.FollowUp, c.Expiry = flags&ofFollowUp != 0, flags&ofExpiry != 0
		if flags&withKey != 0 {
			c.Key = r.Bytes()
		}
		if c.FollowUp {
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
	r := codec.NewReader(c.ops[1:])
	switch op.Kind = operation.Kind(c.ops[0]); op.Kind {
	case nextEvent:
		for len(c.events) > 0 && c.events[0].Position == 0 {
			c.events = c.events[1:]
		}
		if c.failed = len(c.events) == 0; !c.failed {
			op.Kind, op.Field, op.Event, c.events = operation.Append, c.events[0].Field, c.events[0].Text, c.events[1:]
		}
	case operation.Move, operation.Set:
		if op.Field = r.Bytes(); op.Kind == operation.Move {
			op.From = r.Bytes()
		}
		state := codec.NewReader(result)
		c.failed, op.To = state.Uint()>>3 != resultState, state.Bytes()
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
