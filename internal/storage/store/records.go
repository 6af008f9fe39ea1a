package store

import (
	"bytes"
	"cmp"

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

func (r *record) clientHash() uint64 { return point{r.slot, r.client}.hash() }

// hasClientFilter reports whether a segment of completion records can tell which clients it has, with no read.
func (s *segment) hasClientFilter() bool { return s.old == nil && s.main.Keys > 0 }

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

// sizeAfter returns how many bytes appendAfter adds.
func (r *record) sizeAfter(last *record, follows bool) int {
	rest := fixedSize + sizeOfBytes(len(r.Answer))
	if follows {
		return sizeOfUint(r.seq-last.seq) + rest
	}
	return 1 + sizeOfBytes(len(r.client)) + fixedSize + rest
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

// recordWriter makes a segment of records that come in order.
type recordWriter struct {
	packer
	censusTaker
	// latest has the id of the last record added.
	latest record
	// filters is set if the table gets a filter of its slots' clients.
	filters bool
}

func (s *Store) newRecordWriter() *recordWriter {
	w := &recordWriter{packer: s.newPacker(recordsPack), censusTaker: newCensusTaker()}
	w.options.Compress, w.options.Coarse, w.filters = s.compressesAll(), true, s.inFormat9.Load()
	return w
}

func (w *recordWriter) add(r *record) {
	sameClient := r.slot == w.latest.slot && bytes.Equal(r.client, w.latest.client)
	if sameClient && r.seq <= w.latest.seq {
		// Only a faulty snapshot can bring this. It must not break the order of keys.
		return
	}
	if r.slot != w.latest.slot || w.filled >= w.store.sizes.widePack {
		w.flush()
		w.first = recordsKey(w.first[:0], r.slot, r.client, r.seq)
		w.beginPack()
	}
	if w.filters && !sameClient {
		w.table().Note(r.clientHash())
	}
	follows := sameClient && w.filled > 0
	size := r.sizeAfter(&w.latest, follows)
	if w.kind == 0 {
		w.pack = r.appendAfter(w.pack, &w.latest, follows)
	} else {
		w.encoder.addRecord(r, follows)
	}
	if !follows {
		w.key = append(w.key[:0], r.client...)
	}
	w.latest.slot, w.latest.client, w.latest.seq, w.filled = r.slot, w.key, r.seq, w.filled+size
	w.count(sample{r.slot, r.seq}, size)
	w.items, w.lowest, w.highest = w.items+1, min(w.lowest, r.seq), max(w.highest, r.seq)
}

func (w *recordWriter) flush() {
	if w.filled > 0 {
		w.last = recordsKey(w.last[:0], w.latest.slot, w.latest.client, w.latest.seq)
		w.endPack()
	}
}

// end returns the segment, or none if there were no records.
func (w *recordWriter) end() ([]*segment, error) {
	w.flush()
	t, err := w.finish()
	if t == nil {
		return nil, err
	}
	w.mainSize = w.size
	return []*segment{w.store.newSegment(recordsLevel, w.census, t, nil)}, nil
}

// recordCursor walks the records of a segment. The present record's bytes are good until the cursor moves.
type recordCursor struct {
	record
	packCursor
}

// start moves to the first record at or after an id, and reports whether there is one. The cursor may pass the key end.
func (c *recordCursor) start(s *Store, in *segment, from *record, end []byte) bool {
	if start := recordsKey(nil, from.slot, from.client, from.seq); in.old != nil {
		c.source = s.oldRecords(in, start, end)
	} else {
		c.source = s.packsOf(in.main, start, end)
	}
	for c.next() {
		if c.compare(from) >= 0 {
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

func (c *recordCursor) rank(r *rank) { r.set(c.slot, len(c.client), c.client, c.seq) }

// eachRecord visits the completion records of some segments in order, in the slots from first to last.
func (s *Store) eachRecord(segments []*segment, first, last slot, visit func(*record) error) error {
	return s.eachRecordFrom(segments, &record{slot: first}, last, visit)
}

func (s *Store) eachRecordFrom(segments []*segment, from *record, last slot, visit func(*record) error) (err error) {
	var cursors []*recordCursor
	for _, segment := range segments {
		c := &recordCursor{}
		defer c.close()
		if c.start(s, segment, from, slotKey(nil, last+1)) {
			cursors = append(cursors, c)
		} else if err := c.err(); err != nil {
			return err
		}
	}
	for t := newTournament(cursors); err == nil && t.more(last); {
		if err = visit(&t.first().record); err == nil {
			err = t.advance()
		}
	}
	return err
}
