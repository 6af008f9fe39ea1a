package store

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A page collects the events from next to last, while there is room.
type page struct {
	key, field string
	next, last uint64
	events     []*api.Event
	size       int
	// backlogs are those that may have the record.
	backlogs []backlog
	// resumes is where the segments go on, if they lack the next event.
	resumes uint64
}

func (p *page) full() bool { return p.next > p.last || p.size >= api.MaxPageSize }

func (p *page) add(event *api.Event) {
	p.events = append(p.events, event)
	p.size += len(event.Event)
	p.next++
}

// Events implements state.Reader.
func (s reader) Events(shard uint32, key, field string, first, last uint64) ([]*api.Event, error) {
	for {
		if events, err := s.tryEvents(shard, key, field, first, last); !errors.Is(err, errFileGone) {
			return events, err
		}
	}
}

func (s reader) tryEvents(shard uint32, key, field string, first, last uint64) (_ []*api.Event, err error) {
	r, err := s.readByCursors(shard, forRecord(key))
	if err != nil {
		return nil, err
	}
	defer r.finish(&err)
	return r.events(s.packs, key, field, first, last)
}

func (r *reading) events(packs table.Reader, key, field string, first, last uint64) ([]*api.Event, error) {
	p := &page{key: key, field: field, next: first, last: last}
	for _, b := range r.backlogs {
		if b.mayHave(key) {
			p.backlogs = append(p.backlogs, b)
		}
	}
	p.fillFromBuffers()
	if err := r.fillFromLatestHead(packs, p); err != nil && !errors.Is(err, errEnough) {
		return nil, err
	}
	// Only a gap needs what lies beyond the page.
	for _, end := range [...]uint64{min(last, math.MaxUint64-1) + 1, math.MaxUint64} {
		if p.resumes = math.MaxUint64; p.full() {
			break
		}
		if err := r.fillFromSegments(packs, p, end); err != nil && !errors.Is(err, errEnough) {
			return nil, err
		}
	}
	if !p.full() {
		return nil, r.gap(p)
	}
	return p.events, nil
}

func (p *page) fillFromBuffers() {
	for !p.full() {
		var event *api.Event
		for i := 0; event == nil && i < len(p.backlogs); i++ {
			event = p.backlogs[i].event(p.key, p.field, p.next)
		}
		if event == nil {
			return
		}
		p.add(event)
	}
}

func (r *reading) fillFromSegments(packs table.Reader, p *page, end uint64) error {
	record, field := &point{r.slot, codec.View(p.key)}, codec.View(p.field)
	if r.remains == allButEvents {
		return r.fillByCursors(packs, p, record)
	}
	probes, hash := newProbeSet(), record.hash()
	defer probes.release()
	keys := probes.keysFor(*record, field, p.next, p.last, end)
	for _, in := range r.segments {
		if in.old != nil {
			probes.add(r.store, nil, *record, keys).cursor.source = oldHistory(in, *record, field, p.next)
		} else if admits, err := in.main.Admits(hash); err != nil {
			return err
		} else if admits && (in.events != nil || in.carries) {
			added := probes.add(r.store, in.events, *record, keys)
			if added.mayHaveCuts = in.cuts > 0; !in.carries {
				continue
			}
			if added.fetched = r.store.carriedLately.appendTo(added.fetched, in, hash, *record); len(added.fetched) > 0 {
				added.table = nil
			} else {
				added.heads = in.main
			}
		}
	}
	if err := probes.fetch(packs, func(p *probe) bool { return p.heads != nil || p.table != nil }); err != nil {
		return err
	}
	if err := probes.fetch(packs, func(p *probe) bool { return p.headCarriesNothing }); err != nil {
		return err
	}
	return r.fillFromProbes(packs, p, record, probes)
}

// fillByCursors passes over bad packs. It reads the record from its start.
func (r *reading) fillByCursors(packs table.Reader, p *page, record *point) error {
	resolver := &pageResolver{reading: r, packs: packs, page: p, record: record}
	err := r.store.eachRow(r.segments, span{*record, record.next()}, withEvents, func(sum *row) error { return sum.eachStretch(resolver.add) })
	if err != nil {
		return err
	}
	return resolver.flush()
}

// fillFromLatestHead spares a page of the latest events all older segments, if the newest head was just read. No other segment can hide its events.
func (r *reading) fillFromLatestHead(packs table.Reader, p *page) error {
	if p.full() || len(r.segments) < 2 {
		return nil
	}
	record, probes := &point{r.slot, codec.View(p.key)}, newProbeSet()
	defer probes.release()
	latest := probes.add(r.store, nil, *record, probeKeys{})
	if latest.fetched = r.store.carriedLately.appendTo(latest.fetched, r.segments[0], record.hash(), *record); len(latest.fetched) == 0 {
		return nil
	}
	return r.fillFromProbes(packs, p, record, probes)
}

// fillFromProbes takes that of the newest segment first.
func (r *reading) fillFromProbes(packs table.Reader, p *page, record *point, probes *probeSet) error {
	var h histories
	for _, next := range probes.all {
		if err := h.addOlder(&next.cursor, record); err != nil {
			return err
		}
	}
	resolver := &pageResolver{reading: r, packs: packs, page: p, record: record, pending: probes.pointers[:0]}
	defer func() { probes.pointers = resolver.pending }()
	if err := h.eachStretch(resolver.add); err != nil {
		return err
	}
	return resolver.flush()
}

func (p *page) fillFromStretch(s *stretch) error {
	if string(s.field) != p.field || s.last() < p.next {
		return nil
	}
	if s.first > p.next {
		p.resumes = s.first
		return errEnough
	}
	// The events share one copy of their bytes.
	wanted := s.part(p.next, p.last)
	events, room := codec.NewReader(bytes.Clone(wanted.events)), make([]api.Event, wanted.count)
	p.events = slices.Grow(p.events, len(room))
	for e := (event{position: wanted.first}); events.More(); e.position++ {
		if e.read(&events); e.position == p.next {
			next := &room[e.position-wanted.first]
			next.Position, next.Event, next.Client, next.Seq = e.position, codec.ViewString(e.text), codec.ViewString(e.client), e.seq
			p.add(next)
			if p.fillFromBuffers(); p.full() {
				return errEnough
			}
		}
	}
	return nil
}

// gap returns the error for a page whose next event is missing.
func (r *reading) gap(p *page) error {
	gap := &state.Gap{First: p.next, Next: p.resumes}
	var w entry.Write
	for _, b := range r.backlogs {
		for range b.blocks.walk(b.entries, &w) {
			for _, e := range w.Events {
				if string(w.Key) == p.key && string(e.Field) == p.field && e.Position > gap.First {
					gap.Next = min(gap.Next, e.Position)
				}
			}
		}
	}
	return gap
}
