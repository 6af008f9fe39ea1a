package store

import (
	"bytes"
	"cmp"

	"github.com/parcelwise/waybill/internal/base/codec"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// A history costs all the packs that it is in, so they are small. But recordsPerPack share one, to keep its index under a byte for each.
const recordsPerPack = 10

// A rowWriter makes segments of records that come in order: each head, and then
// its events in order of field and position. It keeps its first error for end to return.
type rowWriter struct {
	store *Store
	level int
	// borders, if set, says where one segment ends and the next begins.
	borders *borders
	done    []*segment
	err     error

	heads, events packer
	censusTaker
	// key is the present record's. It lies in the open pack of heads.
	key []byte
	// lastStretch is where the last item starts in the open pack of events.
	lastStretch int
	// packRecords counts the records since the last pack of events ended.
	packRecords int
	// open may yet grow. It has its own buffers.
	open stretch
}

func (s *Store) compressesAll() bool { return s.compress != nil && s.compress() }

func (s *Store) newRowWriter(level int) *rowWriter {
	w := &rowWriter{store: s, level: level, heads: packer{store: s}, events: packer{store: s}, censusTaker: newCensusTaker()}
	// What lies higher will soon be merged again.
	compress := level == bottomLevel || s.compressesAll()
	w.heads.options.Compress, w.events.options.Compress = compress, compress
	// A record is in two or three segments, and fine filters for all would take too much memory. These cost one read more in twenty.
	w.heads.options.Coarse = level != topLevel
	return w
}

func (w *rowWriter) addHead(h *head, cuts cuts) {
	w.endStretch()
	if w.borders != nil && w.borders.before(h.point, w.slot, w.weight()) {
		w.endSegment()
	}
	if h.slot != w.slot {
		w.endEventsPack()
	}
	p := &w.heads
	if h.slot != w.slot || len(p.pack) >= w.store.sizes.headsPack() {
		w.endHeadsPack()
		p.first = headsKey(p.first[:0], h.point)
	}
	// A pack of events ends between records if it can, so that a short history takes one read.
	if size := len(w.events.pack); size >= w.store.sizes.widePack || size >= w.store.sizes.pack && w.packRecords >= recordsPerPack {
		w.endEventsPack()
	}
	w.packRecords++
	before := len(p.pack)
	p.pack = codec.AppendBytes(p.pack, h.key)
	w.key = p.pack[len(p.pack)-len(h.key):]
	p.pack = codec.AppendBytes(p.pack, h.value)
	p.table().Note(h.hash())
	w.count(sample{slot: h.slot}, len(p.pack)-before)
	w.items, w.mainSize = w.items+1, w.mainSize+len(p.pack)-before
	if at := fields.ExpiresAt(h.value); at != 0 {
		w.lowest = min(w.lowest, at)
	}
	if len(cuts) > 0 {
		w.addCuts(cuts)
	}
}

func (w *rowWriter) addCuts(cuts cuts) {
	if w.cuts++; cuts.erase() {
		w.erasures++
	}
	w.pack(&stretch{events: cuts.appendTo(nil)})
}

func (w *rowWriter) addEvent(e *event) {
	w.extendTo(e.field, e.position, 1)
	w.open.events = e.appendTo(w.open.events)
}

func (w *rowWriter) addStretch(s *stretch) {
	w.extendTo(s.field, s.first, s.count)
	w.open.events = append(w.open.events, s.events...)
}

// extendTo makes the open stretch end with some positions.
func (w *rowWriter) extendTo(field []byte, first, count uint64) {
	o := &w.open
	if o.count == 0 || o.first+o.count != first || len(o.events) >= w.store.sizes.pack || !bytes.Equal(o.field, field) {
		w.endStretch()
		o.field, o.first = append(o.field[:0], field...), first
	}
	o.count += count
}

func (w *rowWriter) endStretch() {
	if o := &w.open; o.count > 0 {
		w.pack(o)
		o.count, o.events = 0, o.events[:0]
	}
}

func (w *rowWriter) pack(s *stretch) {
	p := &w.events
	if len(p.pack) >= 2*w.store.sizes.widePack {
		w.onlyShort = false
		w.endEventsPack()
	}
	if w.lastStretch = len(p.pack); w.lastStretch == 0 {
		p.first = eventsKey(p.first[:0], point{w.slot, w.key}, s.field, s.first)
	}
	p.pack = s.appendTo(p.pack, w.key)
	w.count(sample{slot: w.slot}, len(p.pack)-w.lastStretch)
}

func (w *rowWriter) endHeadsPack() {
	if p := &w.heads; len(p.pack) > 0 {
		p.last = headsKey(p.last[:0], point{w.slot, w.key})
		p.endPack()
	}
}

func (w *rowWriter) endEventsPack() {
	if p := &w.events; len(p.pack) > 0 {
		var s stretch
		r := codec.NewReader(p.pack[w.lastStretch:])
		key := r.Bytes()
		s.read(&r)
		p.last = eventsKey(p.last[:0], point{w.slot, key}, s.field, s.first+max(s.count, 1)-1)
		p.endPack()
		w.packRecords = 0
	}
}

func (w *rowWriter) endSegment() {
	w.endStretch()
	w.endHeadsPack()
	w.endEventsPack()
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
