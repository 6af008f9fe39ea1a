package store

import (
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// event is an event together with the id of its write.
type event struct {
	field    []byte
	position uint64
	client   []byte
	seq      uint64
	text     []byte
	// number is set only for a lender.
	number int32
}

// appendTo adds the event to those of a stretch.
func (e *event) appendTo(events []byte) []byte {
	return codec.AppendBytes(codec.AppendFixed(codec.AppendBytes(events, e.client), e.seq), e.text)
}

func (e *event) size() int { return sizeOfBytes(len(e.client)) + fixedSize + sizeOfBytes(len(e.text)) }

func (e *event) read(r *codec.Reader) { e.client, e.seq, e.text = r.Bytes(), r.Fixed(), r.Bytes() }

// A stretch is some consecutive events of one history. In a pack it follows its record's key.
// A record's first may have no field, and the record's cuts in the place of events.
type stretch struct {
	field        []byte
	first, count uint64
	events       []byte
	// origin is 0 unless the stretch has pointers in the place of events (pointer.go).
	origin uint64
}

func (s *stretch) isPointer() bool { return s.origin != 0 }

func (s *stretch) last() uint64 { return s.first + s.count - 1 }

func (s *stretch) appendTo(pack, key []byte) []byte {
	return s.appendAfterKey(codec.AppendBytes(pack, key))
}

func (s *stretch) appendAfterKey(pack []byte) []byte {
	if pack = codec.AppendBytes(pack, s.field); s.isPointer() {
		pack = codec.AppendUint(append(pack, 0), s.origin) // No history has a position 0.
	}
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(pack, s.first), s.count), s.events)
}

// sizeWith returns how many bytes appendTo adds, given the lengths of the key and of the events.
func (s *stretch) sizeWith(key, events int) int {
	size := sizeOfBytes(key) + sizeOfBytes(len(s.field)) + sizeOfUint(s.first) + sizeOfUint(s.count) + sizeOfBytes(events)
	if s.isPointer() {
		size += 1 + sizeOfUint(s.origin)
	}
	return size
}

func (s *stretch) read(r *codec.Reader) {
	s.field, s.first, s.origin = r.Bytes(), r.Uint(), 0
	if s.first == 0 && len(s.field) > 0 {
		s.origin, s.first = r.Uint(), r.Uint()
	}
	s.count, s.events = r.Uint(), r.Bytes()
}

// sizeOf returns the bytes of the first events, or -1 if there are not so many.
func (s *stretch) sizeOf(count uint64) int {
	var e event
	r := codec.NewReader(s.events)
	for range count {
		if e.read(&r); r.Err() != nil {
			return -1
		}
	}
	return len(s.events) - r.Len()
}

func (s *stretch) wellFormed() bool {
	return !s.isPointer() && s.first > 0 && s.first+s.count > s.first && s.sizeOf(s.count) == len(s.events)
}

// splitOff takes away the events before a position within s, and returns them.
func (s *stretch) splitOff(before uint64) stretch {
	count, size := before-s.first, len(s.events)
	if count < s.count && !s.isPointer() {
		size = s.sizeOf(count)
	}
	front := stretch{s.field, s.first, count, s.events[:size], s.origin}
	s.first, s.count, s.events = before, s.count-count, s.events[size:]
	return front
}

// part returns the events from first to last, of which s must have the first.
func (s stretch) part(first, last uint64) stretch {
	if first > s.first {
		s.splitOff(first)
	}
	if last < s.last() {
		return s.splitOff(last + 1)
	}
	return s
}

// A cut says that a history's events below a position are gone from all older segments.
// So a checkpoint can save an erasure, a trim or a deletion and read nothing.
type cut struct {
	// field is empty if the record was erased.
	field  string
	before uint64
}

// cuts are those of one record, in order of field. They are never changed in place.
type cuts []cut

var erasure = cuts{{before: entry.All}}

// overwriting hides no event, but has the purge remove a private record's older heads.
// Those may hold a follow-up, with the key and the text of a record that is erased later.
var overwriting = cuts{{field: "-", before: 1}}

func (cs cuts) erase() bool { return len(cs) > 0 && cs[0].field == "" }

// before returns the lowest position of a history that the cuts leave.
func (cs cuts) before(field []byte) uint64 {
	if cs.erase() {
		return entry.All
	}
	at, found := slices.BinarySearchFunc(cs, codec.ViewString(field), func(c cut, field string) int { return strings.Compare(c.field, field) })
	if !found {
		return 0
	}
	return cs[at].before
}

// join returns cuts that cover what either do.
func (cs cuts) join(others cuts) (sum cuts) {
	switch {
	case cs.erase() || len(others) == 0:
		return cs
	case others.erase() || len(cs) == 0:
		return others
	}
	for _, c := range slices.Concat(cs, others) {
		field := codec.View(c.field)
		sum = append(sum, cut{c.field, max(cs.before(field), others.before(field))})
	}
	slices.SortFunc(sum, func(a, b cut) int { return strings.Compare(a.field, b.field) })
	return slices.Compact(sum)
}

func (cs cuts) appendTo(buf []byte) []byte {
	if cs.erase() {
		return buf
	}
	for _, c := range cs {
		buf = codec.AppendUint(codec.AppendBytes(buf, c.field), c.before)
	}
	return buf
}

func parseCuts(data []byte) (list cuts) {
	if len(data) == 0 {
		return erasure
	}
	for r := codec.NewReader(data); r.More(); {
		list = append(list, cut{string(r.Bytes()), r.Uint()})
	}
	return list
}
