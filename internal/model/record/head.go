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
	counter kind = iota + 1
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
}

// A field is encoded as its kind, its name, and its state or number.

func readField(r *codec.Reader) field {
	f := field{kind: kind(r.Uint()), name: r.Bytes()}
	if f.kind == state {
		f.state = r.Bytes()
	} else {
		f.number = int64(r.Uint())
	}
	if r.Err() != nil {
		// Heads are checksummed wherever they rest or travel, so this is a bug.
		panic("record: a head is malformed")
	}
	return f
}

// skimField returns the first field's name and size. It is several times faster than readField, as
// it relies on a name's length taking one byte. It takes bytes that make no sense for one nameless field.
func skimField(fields []byte) (name []byte, size int) {
	const _ = uint8(0x7f - api.MaxFieldSize)
	if len(fields) < 2 || 2+int(fields[1]) > len(fields) {
		return nil, len(fields)
	}
	value := 2 + int(fields[1])
	number, width := binary.Uvarint(fields[value:])
	if kind(fields[0]) != state {
		number = 0
	}
	if width <= 0 || number > uint64(len(fields)-value-width) {
		return nil, len(fields)
	}
	return fields[2:value], value + width + int(number)
}

// decodeField returns the named field of a head, which is empty for a key never written.
func decodeField(head []byte, name string) (f field, found bool) {
	from, _ := findField(fieldsOf(head), codec.View(name))
	if len(from) == 0 {
		return f, false
	}
	r := codec.NewReader(from)
	return readField(&r), true
}

func appendFields(buf []byte, fields []field) []byte {
	for _, f := range fields {
		buf = codec.AppendUint(buf, f.kind)
		buf = codec.AppendBytes(buf, f.name)
		if f.kind == state {
			buf = codec.AppendBytes(buf, f.state)
		} else {
			buf = codec.AppendUint(buf, f.number)
		}
	}
	return buf
}

// Read returns the record that head describes.
func Read(head []byte) *api.Record {
	record := &api.Record{ExpiresAt: ExpiresAt(head)}
	for r := codec.NewReader(fieldsOf(head)); r.More(); {
		switch f := readField(&r); f.kind {
		case counter:
			put(&record.Counters, f.name, f.number)
		case state:
			put(&record.States, f.name, string(f.state))
		case history:
			put(&record.Histories, f.name, uint64(f.number))
		}
	}
	return record
}

func put[V any](fields *map[string]V, name []byte, value V) {
	if *fields == nil {
		*fields = make(map[string]V)
	}
	(*fields)[string(name)] = value
}

// HistoryLength returns how many events a history has: none if name is no history.
func HistoryLength(head []byte, name string) uint64 {
	if f, _ := decodeField(head, name); f.kind == history {
		return uint64(f.number)
	}
	return 0
}
