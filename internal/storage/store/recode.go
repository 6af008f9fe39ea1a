package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// Most rows of a merge in format 9 are simple: all their heads are whole, and carry nothing but pointers.
// The newest head then goes to the new table without being decoded, and the pointers are only put in order.
// Patches, cuts and events in the tree are left to the general merge. journal/direct-coding.md has the numbers.

// A simpleRow is good until the cursors pass their next heads.
type simpleRow struct {
	value compact.CodedHead
	// pointers are stretches as they were stored, in order of field and position. None overlaps another.
	pointers []stretch
}

// mostPointers keeps a record with many histories from a sort by insertion.
const mostPointers = 64

// recodeTo returns a visitor that writes what is live of each row, and adds up only those that are not simple.
func (r *rewrite) recodeTo(w *rowWriter) func(*row) error {
	copyRow := addedUp(r.copyTo(w))
	if w.heads.kind == 0 {
		return copyRow
	}
	var simple simpleRow
	return func(sum *row) error {
		if w.err != nil || !r.keeps(sum.slot, math.MaxUint64) || !simple.take(sum) {
			return copyRow(sum)
		}
		w.addCodedHead(&sum.point, &simple.value)
		for i := range simple.pointers {
			w.events.addPointers(&simple.pointers[i])
		}
		const carriedSize = 16 // It is about that of a field's name and its first pointer.
		size := simple.value.Size() + itemWeight
		return r.did(size + (len(sum.parts)-1)*(len(sum.key)+size+carriedSize))
	}
}

// take reports whether a row is simple. If not, it can still be added up.
func (s *simpleRow) take(sum *row) bool {
	s.pointers = s.pointers[:0]
	for i := len(sum.parts) - 1; i >= 0; i-- {
		part := sum.parts[i]
		h := &part.passed
		r := codec.NewReader(h.coded)
		if h.dictionary == nil || !part.recoder.Read(&s.value, h.dictionary, &r, h.time) {
			return false
		}
		if !r.More() && (part.events.reach(&sum.point) || part.events.err() != nil) {
			return false
		}
		for r.More() {
			s.pointers = append(s.pointers, stretch{})
			next := &s.pointers[len(s.pointers)-1]
			if readStretch(next, &r, h.dictionary, h.origin); r.Err() != nil || !next.isPointer() || !s.placeLast() {
				return false
			}
		}
	}
	return true
}

// placeLast moves the last stretch to its place, and drops the others that it covers: it is newer, and has mostly
// inherited those. It fails if the stretch overlaps a part of another.
func (s *simpleRow) placeLast() bool {
	others := s.pointers[:len(s.pointers)-1]
	newest := &s.pointers[len(others)]
	if len(others) == 0 {
		return true
	}
	if before := &others[len(others)-1]; before.last() < newest.first && bytes.Equal(before.field, newest.field) {
		return len(others) < mostPointers
	}
	from, to := 0, 0
	for i := range others {
		other := &others[i]
		switch order := compareNames(other.field, newest.field); {
		case cmp.Or(order, cmp.Compare(other.last(), newest.first)) < 0:
			from, to = i+1, i+1
		case order > 0 || other.first > newest.last():
		case other.first < newest.first || other.last() > newest.last():
			return false
		default:
			to = i + 1
		}
	}
	s.pointers = slices.Replace(others, from, to, *newest)
	return len(others) < mostPointers
}
