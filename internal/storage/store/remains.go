package store

import (
	"errors"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Copies of a shard may have different holes. So one that lacks only events can still give what it has to another.

func (t tenancy) hasRemains() bool { return !t.lost }

// HasRemains reports whether a shard is whole, or lacks only events.
func (s *Store) HasRemains(shard uint32) bool { return s.current().shards[shard].hasRemains() }

// A Filler gives those events from first to last that other copies have, in rising order.
type Filler func(key, field string, first, last uint64, give func(*api.Event) error) error

func (fill Filler) fillHole(key, field []byte, h *hole, visit func(*stretch) error) error {
	return fill(string(key), string(field), h.first, h.last, func(given *api.Event) error {
		e := event{client: codec.View(given.Client), seq: given.Seq, text: codec.View(given.Event)}
		return visit(&stretch{field: field, first: given.Position, count: 1, events: e.appendTo(nil)})
	})
}

// RemainingEvents returns a page of consecutive events, which begins with the earliest from first to last that the shard has.
// The shard may have holes. The page is empty if it has none of those events.
func (s *Store) RemainingEvents(shard uint32, key, field string, first, last uint64) ([]*api.Event, error) {
	for {
		if events, err := s.tryRemainingEvents(shard, key, field, first, last); !errors.Is(err, errFileGone) {
			return events, err
		}
	}
}

func (s *Store) tryRemainingEvents(shard uint32, key, field string, first, last uint64) (_ []*api.Event, err error) {
	h := headSearches.Get().(*headSearch)
	defer h.end()
	r, err := s.pinIf(tenancy.hasRemains, shard, func(v *view, slot slot) []*segment {
		h.point, h.store, h.active = point{slot, codec.View(key)}, s, s.active.Load()
		return v.mayHave(nil, h.point)
	})
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	head, err := h.search(&r, s.tables, shard, key)
	if err != nil {
		return nil, err
	}
	// Beyond the head's positions, the segments may still have events of an earlier history of that name.
	history := fields.HistoryOf(head, field, 0)
	for first, last = max(first, history.First), min(last, history.Length); first <= last; {
		events, err := r.events(s.tables, key, field, first, min(last, first+api.MaxPageEvents-1))
		var lacks state.Gap
		if missing, ok := errors.AsType[*hole](err); ok && r.hasHoles {
			lacks = state.Gap{First: missing.first, Next: missing.last + 1}
		} else if gap, ok := errors.AsType[*state.Gap](err); ok {
			lacks = *gap
		} else {
			return events, err
		}
		if lacks.First > first {
			last = lacks.First - 1
		} else {
			first = lacks.Next
		}
	}
	return nil, nil
}

// MayHaveRecorded reports whether a shard, which may have holes, has a completion record of a client after a seq, or may have dropped one.
func (s *Store) MayHaveRecorded(shard uint32, client string, after uint64) (_ bool, err error) {
	r, err := s.pinIf(tenancy.hasRemains, shard, func(v *view, slot slot) []*segment { return v.recordsOf(slot, after+1) })
	if err != nil {
		return false, err
	}
	defer r.finish(&err)
	if r.keptFrom > after+1 || r.latestInBuffers(client) > after {
		return true, nil
	}
	found, err := r.findOnDisk(s.tables, client, after+1)
	return found != nil, err
}
