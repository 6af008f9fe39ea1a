package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// A head is what one segment knows of a record. The newest has the record's present
// value, or a patch to the older ones', and the stretches of all of them add up. So a write
// to a record with short histories costs one head, and no checkpoint has to read what came before.
type head struct {
	slot slot
	key  []byte
	// value is empty once the record is erased.
	value []byte
	// stretches say where early events are.
	stretches []byte
	// whole means that the record's older heads no longer count.
	whole bool
}

func (h *head) compare(other *head) int {
	if h.slot != other.slot {
		return cmp.Compare(h.slot, other.slot)
	}
	return compareNames(h.key, other.key)
}

func (h *head) empty() bool { return len(h.value) == 0 && len(h.stretches) == 0 }

// appendTo adds h, less its slot, to a pack.
func (h *head) appendTo(pack []byte) []byte {
	pack = codec.AppendBytes(codec.AppendBytes(pack, h.key), h.value)
	return codec.AppendBool(codec.AppendBytes(pack, h.stretches), h.whole)
}

func (h *head) read(pack *codec.Reader) {
	h.key, h.value, h.stretches, h.whole = pack.Bytes(), pack.Bytes(), pack.Bytes(), pack.Bool()
}

// copyFrom makes h a copy of other, in h's own buffers.
func (h *head) copyFrom(other *head) {
	h.slot, h.whole = other.slot, other.whole
	h.key = append(h.key[:0], other.key...)
	h.value = append(h.value[:0], other.value...)
	h.stretches = append(h.stretches[:0], other.stretches...)
}

func (h *head) addOlder(older *head) {
	if !h.whole {
		h.value = fields.Under(h.value, older.value)
		h.stretches = append(h.stretches, older.stretches...)
		h.whole = older.whole
	}
}

// A fold adds up the heads that one record's writes have logged, oldest first. It copies only if it meets a patch.
type fold struct {
	value, buffer []byte
	begun, copied bool
}

func (f *fold) add(logged []byte) {
	if !f.begun || !fields.IsPatch(logged) {
		f.value, f.begun, f.copied = logged, true, false
		return
	}
	if !f.copied {
		f.buffer, f.copied = append(f.buffer[:0], f.value...), true
	}
	f.buffer = fields.Apply(f.buffer, logged)
	f.value = f.buffer
}

// take returns the sum, which is good until the next add starts a new one.
func (f *fold) take() []byte {
	f.begun = false
	return f.value
}

// Head implements state.Reader.
func (s *Store) Head(shard uint32, key string) (value []byte, err error) {
	var segments []*segment
	r, err := s.readIf(shard, func(v *view, slot slot) bool {
		segments = v.mayHave(slot, codec.View(key))
		return len(segments) > 0
	})
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	// sum takes values from new to old, and reports whether it has all that it needs.
	sum := func(older []byte) bool {
		if value == nil {
			value = append([]byte(nil), older...)
		} else {
			value = fields.Under(value, older)
		}
		return !fields.IsPatch(value)
	}
	for _, b := range r.backlogs {
		if older := b.head(key); older != nil && sum(older) {
			return value, nil
		}
	}
	c, target := newHeadCursor(r.iter), &head{slot: r.slot, key: codec.View(key)}
	for _, segment := range segments {
		if c.find(segment, target) && sum(c.value) {
			return value, nil
		}
		if err := c.err(); err != nil {
			return nil, err
		}
	}
	if value != nil {
		return nil, damaged("shard %d has a patch for %q, and no head", shard, key)
	}
	return nil, nil
}

// Lacks implements state.Store.
func (s *Store) Lacks(shard uint32, key string) bool {
	v := s.current()
	tenancy := v.shards[shard]
	return !tenancy.lost && s.failure.check() == nil && len(v.mayHave(tenancy.slot, codec.View(key))) == 0
}

// mayHave returns the segments whose filters admit a key, newest first.
func (v *view) mayHave(slot slot, key []byte) (segments []*segment) {
	hash := filterHash(slot, key)
	for _, f := range v.filters {
		prefetch.Object(f.word(hash))
	}
	for i, f := range slices.Backward(v.filters) {
		if f.admits(hash) {
			segments = append(segments, v.heads[i])
		}
	}
	return segments
}

// gatherHead adds up a record's heads. The result is empty if there is no such record.
func (v *view) gatherHead(iter *pebble.Iterator, slot slot, key []byte) (sum head, err error) {
	c, target := newHeadCursor(iter), &head{slot: slot, key: key}
	for _, segment := range v.mayHave(slot, key) {
		switch {
		case !c.find(segment, target):
			err = c.err()
		case sum.key == nil:
			sum.copyFrom(&c.head)
		default:
			sum.addOlder(&c.head)
		}
		if err != nil || sum.whole {
			break
		}
	}
	return sum, err
}

// headWriter packs heads that come in order of slot and key.
type headWriter struct {
	*segmentWriter
	filter    filterBuilder
	pack, key []byte
	// last is the slot of the open pack, and where its last head starts.
	last struct {
		slot slot
		item int
	}
}

func (w *headWriter) add(h *head) {
	if h.slot != w.last.slot || len(w.pack) >= w.sizes.pack {
		w.flush()
	}
	before := len(w.pack)
	w.pack = h.appendTo(w.pack)
	w.last.slot, w.last.item = h.slot, before
	w.count(sample{h.slot, neverExpires}, len(w.pack)-before)
	w.filter.add(filterHash(h.slot, h.key))
}

func (w *headWriter) flush() {
	if len(w.pack) > 0 {
		last := codec.NewReader(w.pack[w.last.item:])
		w.key = headsKey(w.key[:0], w.segment.last, w.last.slot, last.Bytes())
		w.set(w.key, w.pack)
		w.pack = w.pack[:0]
	}
}

// close writes the last pack and the filter.
func (w *headWriter) close() {
	w.flush()
	if w.segment.size > 0 {
		w.setFilter(w.filter.finish(w.store.filterWords(w.segment.items)))
	}
}

// headCursor walks the heads of a segment. The present head's bytes are good until the cursor moves.
type headCursor struct {
	head
	packCursor
	// epoch is the segment's last.
	epoch uint64
}

func newHeadCursor(iter *pebble.Iterator) *headCursor {
	return &headCursor{packCursor: packCursor{iter: iter}}
}

// seek moves to the first head at or after target, and reports whether the segment has one.
func (c *headCursor) seek(s *segment, target *head) bool {
	c.epoch = s.last
	if !c.seekPack(headsKey(nil, s.last, target.slot, target.key)) {
		return false
	}
	for c.next() {
		if c.compare(target) >= 0 {
			return true
		}
	}
	return false
}

func (c *headCursor) find(s *segment, target *head) bool {
	return c.seek(s, target) && c.slot == target.slot && bytes.Equal(c.key, target.key)
}

func (c *headCursor) next() bool {
	if !c.more() {
		return false
	}
	c.slot = c.packSlot
	c.read(&c.pack)
	return c.pack.Err() == nil
}
