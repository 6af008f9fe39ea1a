package store

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// record is a completion record. A segment keeps them in order of slot, client and seq.
type record struct {
	slot   slot
	client []byte
	seq    uint64
	entry.Completion
}

func (r *record) compare(other *record) int {
	if r.slot != other.slot {
		return cmp.Compare(r.slot, other.slot)
	}
	if order := compareNames(r.client, other.client); order != 0 {
		return order
	}
	return cmp.Compare(r.seq, other.seq)
}

// appendAfter adds r, less its slot, to a pack, and gives last its id, which is good for as long as the pack.
// It starts with its step in seq if it follows on from the same client's last, and else with 0, client and seq.
func (r *record) appendAfter(pack []byte, last *record, follows bool) []byte {
	if follows {
		pack = codec.AppendUint(pack, r.seq-last.seq)
	} else {
		pack = codec.AppendBytes(append(pack, 0), r.client)
		last.client = pack[len(pack)-len(r.client):]
		pack = codec.AppendFixed(pack, r.seq)
	}
	last.slot, last.seq = r.slot, r.seq
	return codec.AppendBytes(codec.AppendFixed(pack, r.Fingerprint), r.Answer)
}

// readNext makes r the record that follows it in a pack.
func (r *record) readNext(pack *codec.Reader) {
	if step := pack.Uint(); step > 0 {
		r.seq += step
	} else {
		r.client, r.seq = pack.Bytes(), pack.Fixed()
	}
	r.Fingerprint, r.Answer = pack.Fixed(), pack.Bytes()
}

// recordWriter packs records that come in order.
type recordWriter struct {
	*segmentWriter
	pack, key []byte
	// last has the id of the last record added.
	last record
}

func (w *recordWriter) add(r *record) {
	sameClient := r.slot == w.last.slot && bytes.Equal(r.client, w.last.client)
	if sameClient && r.seq <= w.last.seq {
		// Only a faulty snapshot can bring this. It must not break the order of keys.
		return
	}
	if r.slot != w.last.slot || len(w.pack) >= w.sizes.pack {
		w.flush()
	}
	before := len(w.pack)
	w.pack = r.appendAfter(w.pack, &w.last, sameClient && before > 0)
	w.count(sample{r.slot, r.seq}, len(w.pack)-before)
}

func (w *recordWriter) flush() {
	if len(w.pack) > 0 {
		w.key = recordsKey(w.key[:0], w.segment.last, w.last.slot, w.last.client, w.last.seq)
		w.set(w.key, w.pack)
		w.pack = w.pack[:0]
	}
}

// recordCursor walks the records of a segment. The present record's bytes are
// good until the cursor moves.
type recordCursor struct {
	record
	packCursor
}

func newRecordCursor(iter *pebble.Iterator) *recordCursor {
	return &recordCursor{packCursor: packCursor{iter: iter}}
}

// seek moves to the first record at or after an id, and reports whether the segment has one.
func (c *recordCursor) seek(s *segment, target *record) bool {
	if !c.seekPack(recordsKey(nil, s.last, target.slot, target.client, target.seq)) {
		return false
	}
	for c.next() {
		if c.compare(target) >= 0 {
			return true
		}
	}
	return false
}

func (c *recordCursor) next() bool {
	if !c.more() {
		return false
	}
	c.slot = c.packSlot
	c.readNext(&c.pack)
	return c.pack.Err() == nil
}
