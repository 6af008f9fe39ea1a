package store

import (
	"cmp"

	"github.com/parcelwise/waybill/internal/base/codec"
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
	// key is the present record's. It lies in the open pack of heads.
	key  []byte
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
	w.endRow()
	if w.borders != nil && w.borders.before(h.point, w.slot, w.weight()) {
		w.endSegment()
	}
	p := &w.heads
	full := w.store.sizes.headsPack()
	if p.shrank {
		full *= 2
	}
	if h.slot != w.slot || len(p.pack) >= full {
		w.endHeadsPack()
		p.first = headsKey(p.first[:0], h.point)
	}
	before := len(p.pack)
	p.pack = codec.AppendBytes(p.pack, h.key)
	w.key = p.pack[len(p.pack)-len(h.key):]
	p.pack = codec.AppendBytes(p.pack, h.value)
	w.events.beginRecord(point{h.slot, w.key})
	w.hash = h.hash()
	p.table().Note(w.hash)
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
	w.events.addItem(&stretch{events: cuts.appendTo(nil)})
}

// endRow gives the present head the stretches that it is to carry.
func (w *rowWriter) endRow() {
	if w.events.endStretch(); len(w.events.held) > 0 {
		before := len(w.heads.pack)
		w.heads.pack, w.events.held = appendCarried(w.heads.pack, w.events.held), w.events.held[:0]
		w.count(sample{slot: w.slot}, len(w.heads.pack)-before)
		w.carries = true
		w.carriers.add(w.hash)
	}
}

func (w *rowWriter) endHeadsPack() {
	if p := &w.heads; len(p.pack) > 0 {
		p.last = headsKey(p.last[:0], point{w.slot, w.key})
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
