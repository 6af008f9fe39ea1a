// Package record is the data model: the fields of a record and the operations on them.
//
// A record's head holds its counters, its states and the length of each
// history. The events are stored apart, so an append costs the same at any length.
package record

import (
	"fmt"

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

// decodeHead appends the fields of head, which is empty for a key never written.
func decodeHead(fields []field, head []byte) []field {
	if Marked(head) {
		head = head[expirySize:]
	}
	r := codec.NewReader(head)
	for r.More() {
		f := field{kind: kind(r.Uint()), name: r.Bytes()}
		if f.kind == state {
			f.state = r.Bytes()
		} else {
			f.number = int64(r.Uint())
		}
		fields = append(fields, f)
	}
	if r.Err() != nil {
		// Heads are checksummed wherever they rest or travel, so this is a bug.
		panic(fmt.Sprintf("record: malformed head %x", head))
	}
	return fields
}

func encodeHead(buf []byte, fields []field) []byte {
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
	for _, f := range decodeHead(make([]field, 0, 8), head) {
		switch f.kind {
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
	for _, f := range decodeHead(make([]field, 0, 8), head) {
		if f.kind == history && string(f.name) == name {
			return uint64(f.number)
		}
	}
	return 0
}
