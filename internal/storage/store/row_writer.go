package store

import (
	"cmp"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// A rowWriter makes segments of records that come in order: each head, and then
// its events in order of field and position. It keeps its first error for end to return.
type rowWriter struct {
	store *Store
	level int
	// borders, if set, says where one segment ends and the next begins.
	borders *borders
	done    []*segment
	err     error

	heads  packer
	events stretchWriter
	censusTaker
	// hash is the present record's.
	hash uint64
}

// compressesAll is only for format 8. Coded packs gain too little from it.
func (s *Store) compressesAll() bool { return !s.inFormat9.Load() && s.compress != nil && s.compress() }

func (s *Store) newRowWriter(level int) *rowWriter {
	w := &rowWriter{store: s, level: level, heads: s.newPacker(headsPack), censusTaker: newCensusTaker()}
	w.events.packer, w.events.counted = s.newPacker(eventsPack), &w.censusTaker
	// What lies higher will soon be merged again.
	compress := level == bottomLevel || s.compressesAll()
	w.heads.options.Compress, w.events.options.Compress = compress, compress
	// A record is in two or three segments, and fine filters for all would take too much memory. These cost one read more in twenty.
	w.heads.options.Coarse = level != topLevel
	return w
}

func (w *rowWriter) addHead(h *head, cuts cuts) {
	deadline := fields.ExpiresAt(h.value)
	if w.beginRow(&h.point, len(h.value), deadline); w.heads.kind == 0 {
		w.heads.pack = codec.AppendBytes(w.heads.pack, h.value)
	} else {
		w.heads.encoder.addValue(h.value, deadline)
	}
	if len(cuts) > 0 {
		w.addCuts(cuts)
	}
}

// addCodedHead is addHead for a record without cuts, in format 9.
func (w *rowWriter) addCodedHead(record *point, value *compact.CodedHead) {
	w.beginRow(record, value.Size(), value.Deadline)
	w.heads.encoder.addCodedValue(value)
}

// beginRow packs the key of a head whose value has some plain bytes, and counts both.
func (w *rowWriter) beginRow(record *point, value int, deadline uint64) {
	w.endRow()
	if w.borders != nil && w.borders.before(record, w.slot, w.weight()) {
		w.endSegment()
	}
	p := &w.heads
	full := w.store.sizes.headsPack()
	if p.shrank {
		full *= 2
	}
	if record.slot != w.slot || p.filled >= full {
		w.endHeadsPack()
		p.first = headsKey(p.first[:0], *record)
		p.beginPack()
	}
	w.hash = record.hash()
	p.table().Note(w.hash)
	p.addKey(record.key)
	w.events.beginRecord(record.slot, p.key)
	size := sizeOfBytes(len(p.key)) + sizeOfBytes(value)
	w.count(sample{slot: record.slot}, size)
	p.filled, w.items, w.mainSize = p.filled+size, w.items+1, w.mainSize+size
	if deadline != 0 {
		w.lowest = min(w.lowest, deadline)
	}
}

func (w *rowWriter) addCuts(cuts cuts) {
	if w.cuts++; cuts.erase() {
		w.erasures++
	}
	w.events.addItem(&stretch{events: cuts.appendTo(nil)})
}

// endRow gives the present head the stretches that it is to carry.
func (w *rowWriter) endRow() {
	e := &w.events
	if e.endStretch(); len(e.held) > 0 {
		for i := range e.held {
			w.heads.encoder.addStretch(&e.held[i])
		}
		size := 1 + sizeOfBytes(e.heldSize)
		w.heads.filled, e.held, e.heldSize = w.heads.filled+size, e.held[:0], 0
		w.count(sample{slot: w.slot}, size)
		w.carries = true
		w.carriers.add(w.hash)
	}
}

func (w *rowWriter) endHeadsPack() {
	if p := &w.heads; p.filled > 0 {
		p.last = headsKey(p.last[:0], point{w.slot, p.key})
		p.endPack()
	}
}

func (w *rowWriter) endSegment() {
	w.endRow()
	w.endHeadsPack()
	w.events.endEventsPack()
	heads, headsErr := w.heads.finish()
	events, eventsErr := w.events.finish()
	if w.err = cmp.Or(w.err, headsErr, eventsErr); w.err != nil {
		w.store.abandon([]*segment{{main: heads, events: events}})
	} else if heads != nil {
		w.done = append(w.done, w.store.newSegment(w.level, w.census, heads, events))
	}
	w.censusTaker = newCensusTaker()
}

// end returns the segments, which may be none.
func (w *rowWriter) end() ([]*segment, error) {
	if w.endSegment(); w.err != nil {
		w.abort()
	}
	return w.done, w.err
}

func (w *rowWriter) abort() {
	w.heads.abort()
	w.events.abort()
	w.store.abandon(w.done)
	w.done = nil
}
