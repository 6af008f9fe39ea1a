// Package record is the data model: the fields of a record and the operations on them.
//
// A record's head holds its counters, its states and the length of each
// history. The events are stored apart, so an append costs the same at any length.
// A write yields a patch to the head, so it costs about the same at any size.
package record

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
)

type kind uint8

const (
	absent kind = iota
	counter
	state
	history
)

func (k kind) String() string {
	return [...]string{counter: "counter", state: "state", history: "history"}[k]
}

type field struct {
	kind kind
	name []byte
	// number is a counter's total or a history's length.
	number int64
	state  []byte
	notes  notes
}

// A field is encoded as its kind, its name, and its state or number. For a history with notes, see history.go.

func readField(r *codec.Reader) (f field) {
	f.read(r)
	return f
}

// read fills in a field that is zero.
func (f *field) read(r *codec.Reader) {
	f.kind, f.name = kind(r.Uint()), r.Bytes()
	switch f.kind {
	case state:
		f.state = r.Bytes()
	case notedHistory:
		f.readNoted(r)
	default:
		f.number = int64(r.Uint())
	}
	if r.Err() != nil {
		// Heads are checksummed wherever they rest or travel, so this is a bug.
		panic("record: a head is malformed")
	}
}

// skimField returns the first field's name and size. It is several times faster than readField, as
// it relies on a name's length taking one byte. It takes bytes that make no sense for one nameless field.
func skimField(fields []byte) (name []byte, size int) {
	const _ = uint8(0x7f - api.MaxFieldSize) // This fails to compile if a name could be longer.
	if len(fields) < 2 || 2+int(fields[1]) > len(fields) {
		return nil, len(fields)
	}
	value := 2 + int(fields[1])
	number, width := binary.Uvarint(fields[value:])
	if k := kind(fields[0]); k != state && k != notedHistory {
		number = 0
	}
	if width <= 0 || number > uint64(len(fields)-value-width) {
		return nil, len(fields)
	}
	return fields[2:value], value + width + int(number)
}

// decodeField returns the named field of a head, or an absent one. The head of a key never written is empty.
func decodeField(head, name []byte) field {
	at, size := findField(fieldsOf(head), name, 0)
	if size == 0 {
		return field{}
	}
	r := codec.NewReader(fieldsOf(head)[at:])
	return readField(&r)
}

func appendFields(buf []byte, fields []field) []byte {
	for i := range fields {
		switch f := &fields[i]; {
		case f.kind == absent:
		case f.kind == state:
			buf = codec.AppendBytes(appendName(buf, state, f.name), f.state)
		case f.notes != (notes{}):
			buf = f.appendNoted(buf)
		default:
			buf = codec.AppendUint(appendName(buf, f.kind, f.name), f.number)
		}
	}
	return buf
}

func appendName(buf []byte, k kind, name []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(buf, k), name)
}
