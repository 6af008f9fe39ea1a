package store

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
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
	p := &page{key: key, field: field, next: first, last: last}
	for _, b := range r.backlogs {
		if b.mayHave(key) {
			p.backlogs = append(p.backlogs, b)
		}
	}
	p.fillFromBuffers()
	if err := r.fillFromLatestHead(s.packs, p); err != nil && !errors.Is(err, errEnough) {
		return nil, err
	}
	// Only a gap needs what lies beyond the page.
	for _, end := range [...]uint64{min(last, math.MaxUint64-1) + 1, math.MaxUint64} {
		if p.resumes = math.MaxUint64; p.full() {
			break
		}
		if err := r.fillFromSegments(s.packs, p, end); err != nil && !errors.Is(err, errEnough) {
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
	keys, hash := newProbeKeys(*record, field, p.next, p.last, end), record.hash()
	cursors, probes := make([]eventCursor, len(r.segments)), []*probe(nil)
	for i, in := range r.segments {
		defer cursors[i].close()
		if in.old != nil {
			cursors[i].source = oldHistory(in, *record, field, p.next)
		} else if admits, err := in.main.Admits(hash); err != nil {
			return err
		} else if admits && (in.events != nil || in.carries) {
			p := &probe{store: r.store, table: in.events, record: *record, mayHaveCuts: in.cuts > 0, probeKeys: keys}
			if cursors[i].source = p; !in.carries {
				probes = append(probes, p)
			} else if carried := r.store.carriedLately.find(in, hash, *record); carried != nil {
				p.fetched = [][]byte{carried}
			} else {
				p.heads, probes = in.main, append(probes, p)
			}
		}
	}
	if err := fetch(packs, probes); err != nil {
		return err
	}
	if err := fetch(packs, slices.DeleteFunc(probes, func(p *probe) bool { return !p.headCarriesNothing })); err != nil {
		return err
	}
	return r.fillFromCursors(packs, p, record, cursors)
}

// fillFromLatestHead spares a page of the latest events all older segments, if the newest head was just read. No other segment can hide its events.
func (r *reading) fillFromLatestHead(packs table.Reader, p *page) error {
	if p.full() || len(r.segments) < 2 {
		return nil
	}
	record := &point{r.slot, codec.View(p.key)}
	carried := r.store.carriedLately.find(r.segments[0], record.hash(), *record)
	if carried == nil {
		return nil
	}
	return r.fillFromCursors(packs, p, record, []eventCursor{{packCursor: packCursor{pack: codec.NewReader(carried), packSlot: r.slot}}})
}

// fillFromCursors takes those of the newest segment first.
func (r *reading) fillFromCursors(packs table.Reader, p *page, record *point, cursors []eventCursor) error {
	var h histories
	for i := range cursors {
		if err := h.addOlder(&cursors[i], record); err != nil {
			return err
		}
	}
	resolver := &pageResolver{reading: r, packs: packs, page: p, record: record}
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

// A probe yields what one table has of a record's cuts, and of one of its histories from some position on.
// For a short history both are in one pack.
type probe struct {
	store       *Store
	table       *table.Table
	record      point
	mayHaveCuts bool
	// heads, if set, is read first. Then table, which may be nil, is read only if the record's head carries nothing.
	heads              *table.Table
	headCarriesNothing bool
	*probeKeys
	// fetched has the record's part of the packs of its cuts and of the first events.
	fetched [][]byte
	// rest has the later packs, if there are more. They begin at the key after.
	more  bool
	after []byte
	rest  packs
}

// probeKeys are those of a record's cuts, of the first and the last event that are wanted, and of where the search ends.
type probeKeys struct{ cuts, start, last, end []byte }

func newProbeKeys(record point, field []byte, first, last, end uint64) *probeKeys {
	const framing = 16
	all := make([]byte, 0, 4*(len(record.key)+len(field)+framing))
	key := func(field []byte, position uint64) []byte {
		at := len(all)
		all = eventsKey(all, record, field, position)
		return slices.Clip(all[at:])
	}
	return &probeKeys{key(nil, 0), key(field, first), key(field, last), key(field, end)}
}

// firstPacks bounds what a probe reads unasked, as a page may be full long before its last position.
const firstPacks = 4

// locate appends the probe's first packs.
func (p *probe) locate(places []table.Place) (_ []table.Place, err error) {
	if p.heads != nil {
		place, ok, err := p.heads.Locate(headsKey(nil, p.record))
		if ok {
			places = append(places, place)
		}
		return places, err
	}
	at, from := len(places), p.start
	if p.mayHaveCuts {
		from = p.cuts
	}
	// As a rule one pack has the cuts and all of the history.
	if places, p.more, err = p.table.Span(places, from, p.end, 1); !p.more {
		return places, err
	}
	places, _, err = p.table.Span(places, p.start, p.last, firstPacks)
	return append(places[:at], slices.CompactFunc(places[at:], table.Place.Equal)...), err
}

// fetch reads the first packs of some probes, all at once.
func fetch(packs table.Reader, probes []*probe) (err error) {
	places, owners := make([]table.Place, 0, len(probes)), make([]*probe, 0, len(probes))
	for _, p := range probes {
		if places, err = p.locate(places); err != nil {
			return err
		}
		for len(owners) < len(places) {
			owners = append(owners, p)
		}
	}
	if len(places) == 0 {
		return nil
	}
	return packs.Read(places, func(i int, last, pack []byte) error {
		if owners[i].heads != nil {
			return owners[i].takeHead(places[i].Dictionary, last, pack)
		}
		return owners[i].take(places[i].Dictionary, last, pack)
	})
}

func (p *probe) takeHead(dictionary *compact.Dictionary, last, pack []byte) error {
	if p.heads = nil; keySlot(last) != p.record.slot {
		return nil
	}
	return findHead(dictionary, last, pack, p.record.key, func(h head) {
		if len(h.stretches) > 0 {
			p.fetched = append(p.fetched, h.appendAsPack(nil))
		} else {
			p.headCarriesNothing = p.table != nil
		}
	})
}

func (p *probe) take(dictionary *compact.Dictionary, last, pack []byte) error {
	if p.more {
		p.after = append(append(p.after[:0], last...), 0)
	}
	if keySlot(last) != p.record.slot {
		return nil
	}
	var s stretch
	var found []byte
	err := scanPack(dictionary, last, pack, func(items []byte) bool {
		for r := codec.NewReader(items); r.More(); {
			from := len(items) - r.Len()
			order := bytes.Compare(r.Bytes(), p.record.key)
			if s.read(&r); order > 0 {
				return false
			} else if order == 0 {
				found = append(found, items[from:len(items)-r.Len()]...)
			}
		}
		return true
	})
	if len(found) > 0 {
		p.fetched = append(p.fetched, found)
	}
	return err
}

func (p *probe) next() (slot, []byte, error) {
	if len(p.fetched) > 0 {
		pack := p.fetched[0]
		p.fetched = p.fetched[1:]
		return p.record.slot, pack, nil
	}
	if !p.more || bytes.Compare(p.after, p.end) >= 0 {
		return 0, nil, nil
	}
	if p.rest == nil {
		if bytes.Compare(p.after, p.start) < 0 {
			p.after = p.start
		}
		p.rest = p.store.packsOf(p.table, p.after, p.end)
	}
	return p.rest.next()
}

func (p *probe) close() {
	if p.rest != nil {
		p.rest.close()
	}
}
