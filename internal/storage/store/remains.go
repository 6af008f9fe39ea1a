package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// Copies of a shard may have different holes. So one that lacks only events can still give what it has to another.

// remains are what bad packs have surely left of a slot. A higher value is more.
type remains uint8

const (
	noRemains remains = iota
	// allButEvents has all heads and completion records, and every cut that hides something. Only the heads tell which events it lacks.
	allButEvents
	// allButEventFiles has all of the tree.
	allButEventFiles
)

func (t tenancy) hasRemains() bool { return !t.lost || t.remains != noRemains }

// remainsDespite returns what is left of a slot if one table is bad.
func (v *view) remainsDespite(bad uint64, slot slot) remains {
	if slices.ContainsFunc(v.files, func(file *segment) bool {
		return file.main.Number == bad || file.patch != nil && file.patch.Number == bad
	}) {
		return allButEventFiles
	}
	// Without a cut, deleted events would come back from older segments.
	segments := v.ofSlot(slot)
	at := slices.IndexFunc(segments, func(in *segment) bool { return in.events != nil && in.events.Number == bad })
	if at >= 0 && (segments[at].cuts == 0 || at == len(segments)-1) {
		return allButEvents
	}
	return noRemains
}

// eachStretchOrGap is eachStretch, and also visits in their places the positions that the row's head has and no stretch does.
func (sum *row) eachStretchOrGap(visit func(*stretch) error, missing func(field []byte, h *hole) error) error {
	// unseen has what is still to come of each history.
	var unseen []stretch
	for field, history := range fields.Histories(sum.value) {
		unseen = append(unseen, stretch{field: []byte(field), first: history.First, count: history.Length + 1 - history.First})
	}
	slices.SortFunc(unseen, func(a, b stretch) int { return compareNames(a.field, b.field) })
	passTo := func(position uint64) (passed stretch) {
		u := &unseen[0]
		passed = stretch{field: u.field, first: u.first, count: min(max(position, u.first)-u.first, u.count)}
		u.first, u.count = u.first+passed.count, u.count-passed.count
		return passed
	}
	lacks := func(gap stretch) error {
		if gap.count == 0 {
			return nil
		}
		return missing(gap.field, &hole{sum.slot, gap.first, gap.last()})
	}
	err := sum.eachStretch(func(s *stretch) error {
		for ; len(unseen) > 0 && compareNames(unseen[0].field, s.field) < 0; unseen = unseen[1:] {
			if err := lacks(unseen[0]); err != nil {
				return err
			}
		}
		if len(unseen) > 0 && bytes.Equal(unseen[0].field, s.field) {
			if err := lacks(passTo(s.first)); err != nil {
				return err
			}
			passTo(s.last() + 1)
		}
		return visit(s)
	})
	for ; err == nil && len(unseen) > 0; unseen = unseen[1:] {
		err = lacks(unseen[0])
	}
	return err
}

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
// A shard without remains gives what it can still read, which may be events that had been deleted.
func (s *Store) RemainingEvents(shard uint32, key, field string, first, last uint64) (events []*api.Event, _ error) {
	for {
		err := s.withRemainingHead(shard, key, func(r *reading, head []byte) (err error) {
			events, err = r.remainingEvents(head, key, field, first, last)
			return err
		})
		if !errors.Is(err, errFileGone) {
			return events, err
		}
	}
}

// RemainingHistory describes a history of a shard that may have holes.
func (s *Store) RemainingHistory(shard uint32, key, field string) (history fields.History, _ error) {
	err := s.withRemainingHead(shard, key, func(_ *reading, head []byte) error {
		history = fields.HistoryOf(head, field, 0)
		return nil
	})
	return history, err
}

func (s *Store) withRemainingHead(shard uint32, key string, use func(r *reading, head []byte) error) (err error) {
	h := headSearches.Get().(*headSearch)
	defer h.end()
	r, err := s.pinIf(func(tenancy) bool { return true }, shard, func(v *view, slot slot) []*segment {
		h.point, h.store, h.active = point{slot, codec.View(key)}, s, s.active.Load()
		return v.mayHave(nil, h.point)
	})
	if err != nil {
		return err
	}
	defer r.finish(&err)
	head, err := h.search(&r, s.tables, shard, key)
	if err == nil {
		err = use(&r, head)
	}
	if _, damaged := errors.AsType[*table.Damage](err); damaged && !r.hasRemains() {
		return nil // The store knows that this shard is lost.
	}
	return err
}

func (r *reading) remainingEvents(head []byte, key, field string, first, last uint64) ([]*api.Event, error) {
	// Beyond the head's positions, the segments may still have events of an earlier history of that name.
	history := fields.HistoryOf(head, field, 0)
	for first, last = max(first, history.First), min(last, history.Length); first <= last; {
		events, err := r.events(r.store.tables, key, field, first, min(last, first+api.MaxPageEvents-1))
		var lacks state.Gap
		if missing, ok := errors.AsType[*hole](err); ok && !r.isWhole() {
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

// HasRecorded reports whether a shard, which may have holes, has a completion record of a client after a seq, and whether it may have dropped one.
func (s *Store) HasRecorded(shard uint32, client string, after uint64) (has, mayHaveDropped bool, err error) {
	r, err := s.pinIf(tenancy.hasRemains, shard, func(v *view, slot slot) []*segment { return v.recordsOf(slot, after+1) })
	if err != nil {
		return false, false, err
	}
	defer r.finish(&err)
	if mayHaveDropped = r.keptFrom > after+1; r.latestInBuffers(client) > after {
		return true, mayHaveDropped, nil
	}
	found, err := r.findOnDisk(s.tables, client, after+1)
	return found != nil, mayHaveDropped, err
}
