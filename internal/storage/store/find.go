package store

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// Find implements state.Reader. It relies on each client's records being applied
// in rising order, so that they also rise from segment to segment to buffer.
func (s reader) Find(shard uint32, query state.Query) (found state.Found, err error) {
	if found, ok := s.findLately(shard, query); ok {
		return found, nil
	}
	r, err := s.readByCursors(shard, func(v *view, slot slot) []*segment { return v.recordsOf(slot, query.Since) })
	if err != nil {
		return found, err
	}
	defer r.finish(&err)

	latest := r.latestInBuffers(query.Client)
	if latest != 0 && latest < query.Seq {
		if latest >= query.Since {
			found.Latest = latest
		}
		return found, nil
	}
	if latest != 0 {
		for _, b := range r.backlogs {
			if record := b.record(query.Client, query.Seq); record != nil {
				return state.Found{Record: record}, nil
			}
		}
	}

	first, err := r.findOnDisk(s.packs, query.Client, query.Seq)
	if err == nil && first == nil && latest == 0 && query.Since < query.Seq {
		first, err = r.findOnDisk(s.packs, query.Client, query.Since)
	}
	switch {
	case first == nil:
		found.Latest = latest
	case first.seq == query.Seq:
		found.Record = &first.Completion
	default:
		found.Latest = first.seq
	}
	return found, err
}

// findLately goes back through a shard's last few entries. Most retries
// are of those, and then neither an index nor an iterator need be made.
func (s *Store) findLately(shard uint32, query state.Query) (found state.Found, ok bool) {
	r, err := s.read(shard, func(*view, slot) []*segment { return nil })
	if err != nil {
		return found, false
	}
	defer r.releaseBacklogs()
	var w entry.Write
	left := s.sizes.lately
	for _, b := range r.backlogs {
		for i, e := range slices.Backward(b.entries) {
			if left -= int(e.size); left < 0 {
				return found, false
			}
			prefetch.Slice(b.blocks.writes(b.entries[max(i-prefetchDistance/2, 0)]))
			for range walk(0, b.blocks.writes(e), &w) {
				if string(w.Client) != query.Client || !w.Completes() {
					continue
				}
				if w.Seq == query.Seq {
					return state.Found{Record: &entry.Completion{Fingerprint: w.Fingerprint, Answer: bytes.Clone(w.Answer)}}, true
				}
				if ok = ok || w.Seq < query.Seq; w.Seq >= query.Since {
					found.Latest = max(found.Latest, w.Seq)
				}
			}
			if ok {
				return found, true // The client's earlier records are lower still.
			}
		}
	}
	return found, false
}

func (r *reading) latestInBuffers(client string) uint64 {
	for _, b := range r.backlogs {
		if seq := b.latest(client); seq != 0 {
			return seq
		}
	}
	return 0
}

// findOnDisk returns a client's record with a seq, or else any later one, or nil.
//
// Merged tables have no filters, as one would take a byte for each write of many days. But seqs are times, so
// only a few segments can have the record itself. The later ones are read only if those have nothing.
func (r *reading) findOnDisk(packs table.Reader, client string, seq uint64) (*record, error) {
	from := &record{slot: r.slot, client: []byte(client), seq: seq}
	around := those(r.segments, func(s *segment) bool { return s.highest >= seq && (s.lowest <= seq || s.old != nil) })
	if found, err := r.firstByWaves(packs, around, from); found != nil || err != nil {
		return found, err
	}
	return r.firstByWaves(packs, those(r.segments, func(s *segment) bool { return s.lowest > seq && s.old == nil }), from)
}

// firstByWaves is firstIn, but asks the filters. A segment whose filter admits the client probably has the answer. So the
// first wave of reads ends with one such segment, and each later wave has twice as many.
func (r *reading) firstByWaves(packs table.Reader, segments []*segment, from *record) (first *record, err error) {
	hash := from.clientHash()
	for most := 1; len(segments) > 0 && first == nil && err == nil; most *= 2 {
		var wave []*segment
		for likely := 0; len(segments) > 0 && likely < most; segments = segments[1:] {
			if in := segments[0]; !in.hasClientFilter() {
				wave = append(wave, in)
			} else if admits, err := in.main.Admits(hash); err != nil {
				return nil, err
			} else if admits {
				wave, likely = append(wave, in), likely+1
			}
		}
		first, err = r.firstIn(packs, wave, from)
	}
	return first, err
}

// firstIn returns the first record of the same client from an id on, in some segments that are in order of age.
func (r *reading) firstIn(packs table.Reader, segments []*segment, from *record) (first *record, err error) {
	start, end := recordsKey(nil, from.slot, from.client, from.seq), append(recordsKey(nil, from.slot, from.client, math.MaxUint64), 0)
	take := func(next *record) (taken bool) {
		if taken = next.slot == from.slot && bytes.Equal(next.client, from.client) && next.seq >= from.seq; taken {
			first = &record{seq: next.seq, Completion: entry.Completion{Fingerprint: next.Fingerprint, Answer: bytes.Clone(next.Answer)}}
		}
		return taken
	}
	var places []table.Place
	for _, in := range segments {
		if in.old == nil {
			// The id may lie behind the first pack's last record.
			places, _, err = in.main.Span(places, start, end, 2)
		} else {
			var c recordCursor
			if c.start(r.store, in, from, end) {
				take(&c.record)
			}
			c.close()
			err = c.err()
		}
		if err != nil {
			return nil, err
		}
		if first != nil {
			break
		}
	}
	// The places are all in segments before any that has given a record.
	err = packs.Read(places, func(i int, last, pack []byte) error {
		next, taken := record{slot: keySlot(last)}, false
		err := scanPack(places[i].Dictionary, last, pack, func(some []byte) bool {
			for items := codec.NewReader(some); items.More() && next.compare(from) < 0; {
				next.readNext(&items)
				taken = take(&next)
			}
			return next.compare(from) < 0
		})
		if err == nil && taken {
			return errEnough
		}
		return err
	})
	if errors.Is(err, errEnough) {
		return first, nil
	}
	return first, err
}
