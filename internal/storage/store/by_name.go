package store

import (
	"bytes"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Decided implements state.Reader.
func (s *Store) Decided(shard uint32, prefix string, since uint64, visit func(state.Decision)) (err error) {
	r, err := s.readByCursors(shard, func(v *view, slot slot) []*segment { return v.recordsOf(slot, since) })
	if err != nil {
		return err
	}
	defer r.finish(&err)

	start := []byte(prefix)
	take := func(client []byte, seq uint64, record entry.Completion) {
		if seq >= since {
			visit(state.Decision{Client: codec.ViewString(client), Seq: seq, Completion: record})
		}
	}
	var w entry.Write
	for _, b := range r.backlogs {
		for e := range b.blocks.each(b.entries) {
			for range walk(0, b.blocks.writes(e), &w) {
				if w.Completes() && bytes.HasPrefix(w.Client, start) {
					take(w.Client, w.Seq, w.Completion)
				}
			}
		}
	}
	for _, in := range r.segments {
		// Clients are in order of length first, so those with a prefix make one run for each length.
		for size, more := len(prefix), true; more; {
			from := &record{slot: r.slot, client: make([]byte, size)}
			copy(from.client, prefix)
			var c recordCursor
			more = c.start(s, in, from, slotKey(nil, r.slot+1))
			for ; more && c.slot == r.slot && len(c.client) == size && bytes.HasPrefix(c.client, start); more = c.next() {
				take(c.client, c.seq, c.Completion)
			}
			size, more = max(size+1, len(c.client)), more && c.slot == r.slot
			c.close()
			if err := c.err(); err != nil {
				return err
			}
		}
	}
	return nil
}
