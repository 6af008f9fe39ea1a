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

// recordWriter packs records that come in order. In a pack, each starts with
// its step in seq from the same client's previous one, or with 0, client and seq.
type recordWriter struct {
	*segmentWriter
	pack, key []byte
	// The id of the last record added.
	slot   slot
	client []byte
	seq    uint64
}

func (w *recordWriter) add(r *record) {
	sameClient := r.slot == w.slot && bytes.Equal(r.client, w.client)
	if sameClient && r.seq <= w.seq {
		// Only a faulty snapshot can bring this. It must not break the order of keys.
		return
	}
	if r.slot != w.slot || len(w.pack) >= w.sizes.pack {
		w.flush()
	}
	before := len(w.pack)
	if sameClient && before > 0 {
		w.pack = codec.AppendUint(w.pack, r.seq-w.seq)
	} else {
		w.pack = codec.AppendFixed(codec.AppendBytes(append(w.pack, 0), r.client), r.seq)
		w.client = append(w.client[:0], r.client...)
	}
	w.pack = codec.AppendBytes(codec.AppendFixed(w.pack, r.Fingerprint), r.Answer)
	w.slot, w.seq = r.slot, r.seq
	w.count(sample{r.slot, r.seq}, len(w.pack)-before)
}

func (w *recordWriter) flush() {
	if len(w.pack) > 0 {
		w.key = recordsKey(w.key[:0], w.segment.last, w.slot, w.client, w.seq)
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
	if step := c.pack.Uint(); step > 0 {
		c.seq += step
	} else {
		c.client, c.seq = c.pack.Bytes(), c.pack.Fixed()
	}
	c.Fingerprint, c.Answer = c.pack.Fixed(), c.pack.Bytes()
	return c.pack.Err() == nil
}
