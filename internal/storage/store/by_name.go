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
	take := visitSince(since, visit)
	r.eachOnTape(func(client []byte) bool { return bytes.HasPrefix(client, start) }, take)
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

// DecidedPiece implements state.Reader.
func (s *Store) DecidedPiece(shard uint32, from string, since uint64, limit int, visit func(state.Decision)) (next string, err error) {
	r, err := s.readByCursors(shard, func(v *view, slot slot) []*segment { return v.recordsOf(slot, since) })
	if err != nil {
		return "", err
	}
	defer r.finish(&err)

	start, take := &record{slot: r.slot, client: []byte(from)}, visitSince(since, visit)
	beforeNext := func(client []byte) bool { return next == "" || compareNames(client, codec.View(next)) < 0 }
	// The piece ends at the earliest client at which a segment has used up the limit. The next piece visits again what
	// an earlier segment gave beyond that, which is little, as the oldest segments come first and are the largest.
	for _, in := range r.segments {
		var c recordCursor
		more := c.start(s, in, start, slotKey(nil, r.slot+1))
		for count := 0; more && c.slot == r.slot && beforeNext(c.client); more = c.next() {
			if count++; count > limit && string(c.client) != from {
				next = string(c.client)
				break
			}
			take(c.client, c.seq, c.Completion)
		}
		if c.close(); c.err() != nil {
			return "", c.err()
		}
	}
	r.eachOnTape(func(client []byte) bool { return compareNames(client, start.client) >= 0 && beforeNext(client) }, take)
	return next, nil
}

type takeRecord func(client []byte, seq uint64, record entry.Completion)

func visitSince(since uint64, visit func(state.Decision)) takeRecord {
	return func(client []byte, seq uint64, record entry.Completion) {
		if seq >= since {
			visit(state.Decision{Client: codec.ViewString(client), Seq: seq, Completion: record})
		}
	}
}

// eachOnTape takes the completion records of the wanted clients that no segment has yet.
func (r *reading) eachOnTape(wanted func(client []byte) bool, take takeRecord) {
	var w entry.Write
	for _, b := range r.backlogs {
		for e := range b.blocks.each(b.entries) {
			for range walk(0, b.blocks.writes(e), &w) {
				if w.Completes() && wanted(w.Client) {
					take(w.Client, w.Seq, w.Completion)
				}
			}
		}
	}
}
