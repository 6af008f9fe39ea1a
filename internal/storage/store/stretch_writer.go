package store

import (
	"bytes"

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
	// lastStretch is where the last item starts in the open pack.
	lastStretch int
	// packRecords counts the records since the last pack ended.
	packRecords int
	// open may yet grow. It has its own buffers.
	open stretch
	// tail is the final pointer of the open stretch, if that has pointers. It is not encoded yet, as it may grow too.
	tail pointer
	// files, if set, lets pointers into the same run become one.
	files eventFiles
	// headsCarry is set if a record's stretches are held back for its head (carried.go). They are in held for as long as holds is set.
	headsCarry, holds bool
	held              []byte
}

// beginRecord must follow endStretch.
func (w *stretchWriter) beginRecord(record point) {
	// A pack ends between records if it can, so that a short history takes one read.
	size, sizes := len(w.pack), w.store.sizes
	if record.slot != w.record.slot || size >= sizes.widePack || size >= sizes.pack && w.packRecords >= recordsPerPack {
		w.endEventsPack()
	}
	w.record, w.holds = record, w.headsCarry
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
	if w.tail.count > 0 && next.origin != w.tail.origin && !w.files.inOneRun(w.tail.origin, next.origin) {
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

func (w *stretchWriter) addItem(s *stretch) {
	if w.holds && (s.isPointer() || len(s.field) == 0) && len(w.held)+len(s.events) < w.store.sizes.headsPack() {
		w.held = s.appendTo(w.held, nil)
		return
	}
	for r := codec.NewReader(w.held); r.More(); {
		var earlier stretch
		r.Bytes()
		earlier.read(&r)
		w.addToPack(&earlier)
	}
	w.holds, w.held = false, w.held[:0]
	w.addToPack(s)
}

func (w *stretchWriter) addToPack(s *stretch) {
	if len(w.pack) >= 2*w.store.sizes.widePack {
		w.counted.onlyShort = false
		w.endEventsPack()
	}
	if w.lastStretch = len(w.pack); w.lastStretch == 0 {
		w.first = eventsKey(w.first[:0], w.record, s.field, s.first)
	}
	w.pack = s.appendTo(w.pack, w.record.key)
	size := len(w.pack) - w.lastStretch
	if w.counted.count(sample{slot: w.record.slot}, size); w.namesSamples {
		w.counted.nameSamples(w.record, s, size)
	}
}

func (w *stretchWriter) endEventsPack() {
	if p := &w.packer; len(p.pack) > 0 {
		var s stretch
		r := codec.NewReader(p.pack[w.lastStretch:])
		key := r.Bytes()
		s.read(&r)
		p.last = eventsKey(p.last[:0], point{w.record.slot, key}, s.field, s.first+max(s.count, 1)-1)
		p.endPack()
		w.packRecords = 0
	}
}
