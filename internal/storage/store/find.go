package store

import (
	"bytes"
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Find implements state.Reader. It relies on each client's records being applied
// in rising order, so that they also rise from segment to segment to buffer.
func (s *Store) Find(shard uint32, query state.Query) (found state.Found, err error) {
	if found, ok := s.findLately(shard, query); ok {
		return found, nil
	}
	r, err := s.read(shard, func(v *view, slot slot) []*segment { return v.recordsOf(slot, query.Since) })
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

	first, err := r.firstOnDisk(query.Client, query.Seq)
	if err == nil && first == nil && latest == 0 && query.Since < query.Seq {
		first, err = r.firstOnDisk(query.Client, query.Since)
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

// firstOnDisk returns a client's first record from seq on, or nil. It reads once
// in each segment that is recent enough, and tidying keeps those few.
func (r *reading) firstOnDisk(client string, seq uint64) (*record, error) {
	target, end := &record{slot: r.slot, client: []byte(client), seq: seq}, append(recordsKey(nil, r.slot, client, math.MaxUint64), 0)
	for _, segment := range r.segments {
		if segment.highest < seq {
			continue
		}
		var c recordCursor
		var first *record
		if c.start(r.store, segment, target, end) && c.slot == r.slot && string(c.client) == client {
			first = &record{seq: c.seq, Completion: entry.Completion{Fingerprint: c.Fingerprint, Answer: bytes.Clone(c.Answer)}}
		}
		if c.close(); first != nil || c.err() != nil {
			return first, c.err()
		}
	}
	return nil, nil
}
