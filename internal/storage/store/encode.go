package store

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// From format 9 on, a pack is coded just before it goes to its table, and decoded when it is read (decode.go).
// All other code sees plain packs, and all sizes and weights count plain bytes. A table is coded if it has a dictionary.
// A coded pack needs that dictionary and its own last key, and no other pack. journal/coded-tables.md has the design.
//
//	pack      its kind; for heads, a time and an origin that distances are taken from; items
//	head      key, the size of the rest, the value as a shape and its numbers, the stretches that the head carries
//	events    key, stretch
//	record    the distance from the last seq, and whether the client changes; that client; fingerprint; the answer as a shape and its numbers
//	key       how much of the last key it repeats, and the rest (key_coding.go)
//	client    its number; or 0, and then as keys the part up to its last slash and the rest
//	stretch   field, count and kind, first position; and then by its kind:
//	          for each event client, the distance from the last seq, and text; or an origin; or an origin and the later ones; or cuts
//
// Texts stay as they are, as the long log reads them by their offsets (lend.go).

// A packKind says what a pack's items are. These numbers are stored.
type packKind byte

const (
	headsPack packKind = iota + 1
	eventsPack
	recordsPack
)

// These are the kinds of a coded stretch, which take the lowest bits of its count.
const (
	ofEvents = iota
	ofOnePointer
	ofPointers
	ofCuts
	stretchKindBits = 2
)

// A packEncoder codes the packs of one table.
type packEncoder struct {
	// shapes is nil for a patch, whose packs have only events.
	shapes *compact.Encoder
	names  compact.Names
	kind   packKind
	bases
	coded, items []byte
	// field is that of the pack's last stretch, and fieldNumber its coding. One byte is always a number in the dictionary.
	field, fieldNumber []byte
	// stem is the start of the pack's last client that had no number.
	stem []byte
}

// bases are what a pack's numbers are distances from. The seq is the last one, and the others are the first in a pack of heads.
type bases struct{ time, origin, seq uint64 }

var packEncoders = sync.Pool{New: func() any {
	shapes := new(compact.Encoder)
	return &packEncoder{shapes: shapes, names: shapes}
}}

// encode takes a plain pack and its last key. The result is good until the next call.
func (e *packEncoder) encode(kind packKind, last, plain []byte) []byte {
	r, key := codec.NewReader(plain), last[slotSize:]
	e.kind, e.bases, e.coded = kind, bases{}, append(e.coded[:0], byte(kind))
	e.fieldNumber, e.stem = e.fieldNumber[:0], nil
	switch kind {
	case headsPack:
		e.items = e.appendHeads(e.items[:0], key, &r)
		e.coded = append(codec.AppendUints(e.coded, e.time, e.origin), e.items...)
	case eventsPack:
		for r.More() {
			next := r.Bytes()
			e.coded, key = e.appendStretch(appendKey(e.coded, key, next), &r), next
		}
	case recordsPack:
		e.coded = e.appendRecords(e.coded, &r)
	}
	if r.Err() != nil {
		panic("store: a pack is malformed before it is written")
	}
	return e.coded
}

func (e *packEncoder) appendHeads(buf, key []byte, r *codec.Reader) []byte {
	var h head
	for r.More() {
		if h.read(r); e.time == 0 {
			e.time = fields.ExpiresAt(h.value)
		}
		buf, key = append(appendKey(buf, key, h.key), 0), h.key
		start := len(buf)
		buf = e.shapes.EncodeHead(buf, h.value, e.time)
		for carried := codec.NewReader(h.stretches); carried.More(); {
			carried.Bytes()
			buf = e.appendStretch(buf, &carried)
		}
		buf = putSize(buf, start, 1)
	}
	return buf
}

// appendStretch takes one from r, which has just passed its key.
func (e *packEncoder) appendStretch(buf []byte, r *codec.Reader) []byte {
	var s stretch
	s.read(r)
	kind := uint64(ofEvents)
	switch {
	case len(s.field) == 0:
		kind = ofCuts
	case s.isPointer() && len(s.events) == 0:
		kind = ofOnePointer
	case s.isPointer():
		kind = ofPointers
	}
	buf = codec.AppendUint(codec.AppendUint(e.appendField(buf, s.field), s.count<<stretchKindBits|kind), s.first)
	if kind == ofEvents {
		return e.appendEvents(buf, &s, r)
	}
	if kind != ofCuts {
		if e.origin == 0 && e.kind == headsPack {
			e.origin = s.origin
		}
		buf = compact.AppendDistance(buf, e.origin, s.origin)
	}
	if kind != ofOnePointer {
		buf = codec.AppendBytes(buf, s.events)
	}
	return buf
}

// appendClient codes one that has no number as two keys, since the libraries end a name with a slash and random digits.
func (e *packEncoder) appendClient(buf, client []byte) []byte {
	start := len(buf)
	if buf = e.names.AppendClient(buf, client); buf[start] != 0 {
		return buf
	}
	stem := client[:bytes.LastIndexByte(client, '/')+1]
	buf, e.stem = appendKey(appendKey(buf[:start+1], e.stem, stem), nil, client[len(stem):]), stem
	return buf
}

func (e *packEncoder) appendField(buf, field []byte) []byte {
	if len(e.fieldNumber) == 1 && string(field) == string(e.field) {
		return append(buf, e.fieldNumber[0])
	}
	start := len(buf)
	buf = e.names.AppendField(buf, field)
	e.field, e.fieldNumber = field, append(e.fieldNumber[:0], buf[start:]...)
	return buf
}

// appendEvents makes the pack fail if the stretch has other bytes than its count says.
func (e *packEncoder) appendEvents(buf []byte, s *stretch, pack *codec.Reader) []byte {
	r := codec.NewReader(s.events)
	for range s.count {
		client, seq, text := r.Bytes(), r.Fixed(), r.Bytes()
		buf = codec.AppendBytes(compact.AppendDistance(e.appendClient(buf, client), e.seq, seq), text)
		e.seq = seq
	}
	if r.More() || r.Err() != nil {
		pack.Fail()
	}
	return buf
}

// A record begins with twice its step in seq, if it has the client of the last. Otherwise that number is odd, and has
// the distance with its sign. For a distance that is too long it is 0, and the whole seq follows.
const longestStep = 1 << 61

func (e *packEncoder) appendRecords(buf []byte, r *codec.Reader) []byte {
	var next record
	for r.More() {
		changes := r.Peek() == 0
		next.readNext(r)
		switch step := next.seq - e.seq; {
		case !changes && step < longestStep:
			buf = codec.AppendUint(buf, step<<1)
		case step+longestStep < 2*longestStep:
			buf = e.appendClient(codec.AppendUint(buf, protowire.EncodeZigZag(int64(step))<<1|1), next.client)
		default:
			buf = e.appendClient(codec.AppendFixed(append(buf, 0), next.seq), next.client)
		}
		buf, e.seq = e.shapes.EncodeAnswer(codec.AppendFixed(buf, next.Fingerprint), next.Answer, next.seq), next.seq
	}
	return buf
}
