package store

import (
	"bytes"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A history costs all the packs that it is in, so they are small. But recordsPerPack share one, to keep its index under a byte for each.
const recordsPerPack = 10

// A stretchWriter fills a table with the events of records that come in order. Those of one record come in order of
// field and position.
type stretchWriter struct {
	packer
	// counted is the census of the segment that the table is for.
	counted *censusTaker
	// namesSamples is set for an event file.
	namesSamples bool
	// record is the present one. Its key must not change before the next call of endStretch.
	record point
	// lastField and lastPosition are those of the open pack's last event.
	lastField    []byte
	lastPosition uint64
	// packRecords counts the records since the last pack ended.
	packRecords int
	// open may yet grow. It has its own buffers.
	open stretch
	// tail is the final pointer of the open stretch, if that has pointers. It is not encoded yet, as it may grow too.
	tail pointer
	// files, if set, lets pointers into the same run become one.
	files eventFiles
	// merged is the highest origin that shares its run with another.
	merged uint64
	// headsCarry is set if a record's stretches are held back for its head (carried.go). They are in held for as long as holds is set.
	headsCarry, holds bool
	// held have their own buffers, and heldSize plain bytes.
	held     []stretch
	heldSize int
}

func (w *stretchWriter) joinPointersInto(files eventFiles) {
	w.files = files
	for _, file := range files {
		if file.lowest < file.highest {
			w.merged = max(w.merged, file.highest)
		}
	}
}

// beginRecord must follow endStretch.
func (w *stretchWriter) beginRecord(slot slot, key []byte) {
	// A pack ends between records if it can, so that a short history takes one read.
	size, sizes := w.filled, w.store.sizes
	if slot != w.record.slot || size >= sizes.widePack || size >= sizes.pack && w.packRecords >= recordsPerPack {
		w.endEventsPack()
	}
	w.record.slot, w.record.key, w.holds = slot, key, w.headsCarry
	w.packRecords++
}

func (w *stretchWriter) addEvent(e *event) {
	w.extendTo(e.field, e.position, 1, 0)
	w.open.events = e.appendTo(w.open.events)
}

func (w *stretchWriter) addStretch(s *stretch) {
	if s.isPointer() {
		w.addPointer(s.field, s.first, pointer{s.origin, s.count})
		return
	}
	w.extendTo(s.field, s.first, s.count, 0)
	w.open.events = append(w.open.events, s.events...)
}

func (w *stretchWriter) addPointer(field []byte, first uint64, next pointer) {
	w.extendTo(field, first, next.count, next.origin)
	w.extendTail(next)
}

// addPointers takes a stretch of pointers as it is stored.
func (w *stretchWriter) addPointers(s *stretch) {
	list, origin := codec.NewReader(s.events), s.origin
	for first, end := s.first, s.first+s.count; first < end; {
		next := pointer{origin, end - first}
		if list.More() {
			next.count = min(list.Uint(), next.count)
			origin += list.Uint()
		}
		if first > s.first && len(w.open.events) < w.store.sizes.pack {
			w.open.count += next.count
			w.extendTail(next)
		} else {
			w.addPointer(s.field, first, next)
		}
		first += next.count
	}
}

func (w *stretchWriter) extendTail(next pointer) {
	if w.tail.count > 0 && next.origin != w.tail.origin && (next.origin > w.merged || !w.files.inOneRun(w.tail.origin, next.origin)) {
		w.open.events = w.tail.appendTo(w.open.events, next.origin)
		w.tail.count = 0
	}
	if w.tail.count == 0 {
		w.tail.origin = next.origin
	}
	w.tail.count += next.count
}

// extendTo makes the open stretch end with some positions. Their origin is 0 unless they are in an event file.
func (w *stretchWriter) extendTo(field []byte, first, count, origin uint64) {
	o := &w.open
	follows := o.count > 0 && o.first+o.count == first && bytes.Equal(o.field, field)
	if !follows || len(o.events) >= w.store.sizes.pack || o.isPointer() != (origin != 0) || origin < w.tail.origin {
		w.endStretch()
		o.field, o.first, o.origin = append(o.field[:0], field...), first, origin
	}
	o.count += count
}

func (w *stretchWriter) endStretch() {
	if o := &w.open; o.count > 0 {
		w.addItem(o)
		o.count, o.events, w.tail = 0, o.events[:0], pointer{}
	}
}

// addItem may give s other buffers.
func (w *stretchWriter) addItem(s *stretch) {
	if w.holds && (s.isPointer() || len(s.field) == 0) && w.heldSize+len(s.events) < w.store.sizes.headsPack() {
		w.heldSize, w.held = w.heldSize+s.sizeWith(0, len(s.events)), slices.Grow(w.held, 1)[:len(w.held)+1]
		held := &w.held[len(w.held)-1]
		held.first, held.count, held.origin = s.first, s.count, s.origin
		held.field, s.field, held.events, s.events = s.field, held.field, s.events, held.events
		return
	}
	for i := range w.held {
		w.addToPack(&w.held[i])
	}
	w.holds, w.held, w.heldSize = false, w.held[:0], 0
	w.addToPack(s)
}

func (w *stretchWriter) addToPack(s *stretch) {
	size := w.beginItem(s, len(s.events))
	if w.kind == 0 {
		w.pack = s.appendAfterKey(w.pack)
	} else {
		w.encoder.addStretch(s)
	}
	if w.namesSamples {
		w.counted.nameSamples(w.record, s, size)
	}
}

// beginItem packs the key of a stretch whose events take some plain bytes. It counts the whole item, and returns its size.
func (w *stretchWriter) beginItem(s *stretch, events int) (size int) {
	if w.filled >= 2*w.store.sizes.widePack {
		w.counted.onlyShort = false
		w.endEventsPack()
	}
	if w.filled == 0 {
		w.first = eventsKey(w.first[:0], w.record, s.field, s.first)
		w.beginPack()
	}
	w.addKey(w.record.key)
	size = s.sizeWith(len(w.key), events)
	w.filled, w.lastField, w.lastPosition = w.filled+size, append(w.lastField[:0], s.field...), s.first+max(s.count, 1)-1
	w.counted.count(sample{slot: w.record.slot}, size)
	return size
}

func (w *stretchWriter) endEventsPack() {
	if w.filled > 0 {
		w.last = eventsKey(w.last[:0], point{w.record.slot, w.key}, w.lastField, w.lastPosition)
		w.endPack()
		w.packRecords = 0
	}
}
