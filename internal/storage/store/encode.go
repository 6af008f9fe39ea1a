package store

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// From format 9 on, items are coded as they are packed, and decoded to plain packs when they are read (decode.go).
// All sizes and weights count plain bytes. A table is coded if it has a dictionary.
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
	// items lacks the key of the first, which is coded after the pack's last key and so must wait for the end.
	firstKey, items, coded []byte
	// headAt is where the open head's value starts in items, or 0.
	headAt int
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

// begin starts a pack.
func (e *packEncoder) begin(kind packKind) {
	e.kind, e.bases, e.headAt = kind, bases{}, 0
	e.items, e.fieldNumber, e.stem = e.items[:0], e.fieldNumber[:0], e.stem[:0]
}

// end takes the pack's last key, and returns the pack. That ends with items, and is good until the next call.
func (e *packEncoder) end(last []byte) []byte {
	e.endHead()
	if e.coded = append(e.coded[:0], byte(e.kind)); e.kind == headsPack {
		e.coded = codec.AppendUints(e.coded, e.time, e.origin)
	}
	if e.kind != recordsPack {
		e.coded = appendKey(e.coded, last[slotSize:], e.firstKey)
	}
	e.coded = append(e.coded, e.items...)
	return e.coded
}

// encodeEvents codes a whole plain pack of events.
func (e *packEncoder) encodeEvents(last, plain []byte) []byte {
	e.begin(eventsPack)
	var (
		s      stretch
		before []byte
	)
	for r := codec.NewReader(plain); r.More(); {
		key := r.Bytes()
		if s.read(&r); r.Err() != nil {
			panic(malformedPack)
		}
		e.addKey(before, key)
		e.addStretch(&s)
		before = key
	}
	return e.end(last)
}

const malformedPack = "store: a pack is malformed before it is written"

// addKey starts a head, or a stretch in a pack of events. It takes the key of the item before.
func (e *packEncoder) addKey(before, key []byte) {
	if e.endHead(); len(e.items) == 0 {
		e.firstKey = append(e.firstKey[:0], key...)
	} else {
		e.items = appendKey(e.items, before, key)
	}
}

// addValue follows the key of a head. The stretches that it carries come next.
func (e *packEncoder) addValue(value []byte, deadline uint64) {
	e.beginHead(deadline)
	e.items = e.shapes.EncodeHead(e.items, value, e.time)
}

// addCodedValue is addValue for one from another table.
func (e *packEncoder) addCodedValue(value *compact.CodedHead) {
	e.beginHead(value.Deadline)
	e.items = e.shapes.RecodeHead(e.items, value, e.time)
}

func (e *packEncoder) beginHead(deadline uint64) {
	if e.items = append(e.items, 0); e.time == 0 {
		e.time = deadline
	}
	e.headAt = len(e.items)
}

func (e *packEncoder) endHead() {
	if e.headAt > 0 {
		e.items, e.headAt = putSize(e.items, e.headAt, 1), 0
	}
}

func (e *packEncoder) addStretch(s *stretch) {
	kind := uint64(ofEvents)
	switch {
	case len(s.field) == 0:
		kind = ofCuts
	case s.isPointer() && len(s.events) == 0:
		kind = ofOnePointer
	case s.isPointer():
		kind = ofPointers
	}
	if e.beginStretch(s, kind); kind == ofEvents {
		e.addEventsOf(s)
		return
	}
	if kind != ofCuts {
		if e.origin == 0 && e.kind == headsPack {
			e.origin = s.origin
		}
		e.items = compact.AppendDistance(e.items, e.origin, s.origin)
	}
	if kind != ofOnePointer {
		e.items = codec.AppendBytes(e.items, s.events)
	}
}

// beginStretch does not look at the stretch's events.
func (e *packEncoder) beginStretch(s *stretch, kind uint64) {
	e.items = codec.AppendUint(codec.AppendUint(e.appendField(e.items, s.field), s.count<<stretchKindBits|kind), s.first)
}

func (e *packEncoder) addEventsOf(s *stretch) {
	var next event
	r := codec.NewReader(s.events)
	for range s.count {
		next.read(&r)
		e.addEvent(&next)
	}
	if r.More() || r.Err() != nil {
		panic(malformedPack)
	}
}

// addEvent leaves the text at the end of items.
func (e *packEncoder) addEvent(next *event) {
	e.items = codec.AppendBytes(compact.AppendDistance(e.appendClient(e.items, next.client), e.seq, next.seq), next.text)
	e.seq = next.seq
}

// appendClient codes one that has no number as two keys, since the libraries end a name with a slash and random digits.
func (e *packEncoder) appendClient(buf, client []byte) []byte {
	start := len(buf)
	if buf = e.names.AppendClient(buf, client); buf[start] != 0 {
		return buf
	}
	stem := client[:bytes.LastIndexByte(client, '/')+1]
	buf = appendKey(appendKey(buf[:start+1], e.stem, stem), nil, client[len(stem):])
	e.stem = append(e.stem[:0], stem...)
	return buf
}

func (e *packEncoder) appendField(buf, field []byte) []byte {
	if len(e.fieldNumber) == 1 && string(field) == string(e.field) {
		return append(buf, e.fieldNumber[0])
	}
	start := len(buf)
	buf = e.names.AppendField(buf, field)
	e.field, e.fieldNumber = append(e.field[:0], field...), append(e.fieldNumber[:0], buf[start:]...)
	return buf
}

// A record begins with twice its step in seq, if it has the client of the last. Otherwise that number is odd, and has
// the distance with its sign. For a distance that is too long it is 0, and the whole seq follows.
const longestStep = 1 << 61

// addRecord is told whether the last record of the pack has the same client.
func (e *packEncoder) addRecord(next *record, follows bool) {
	buf := e.items
	switch step := next.seq - e.seq; {
	case follows && step < longestStep:
		buf = codec.AppendUint(buf, step<<1)
	case step+longestStep < 2*longestStep:
		buf = e.appendClient(codec.AppendUint(buf, protowire.EncodeZigZag(int64(step))<<1|1), next.client)
	default:
		buf = e.appendClient(codec.AppendFixed(append(buf, 0), next.seq), next.client)
	}
	e.items, e.seq = e.shapes.EncodeAnswer(codec.AppendFixed(buf, next.Fingerprint), next.Answer, next.seq), next.seq
}
