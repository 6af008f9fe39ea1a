package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/storage/table"
)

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
	probeKeys
	// fetched has the record's part of the packs of its cuts and of the first events. Once it is yielded, begun is set.
	fetched []byte
	begun   bool
	// rest has the later packs, if there are more. They begin at the key after.
	more  bool
	after []byte
	rest  packs
	// cursor walks what the probe yields.
	cursor eventCursor
}

// A probeSet has the probes of one wave of reads. It keeps its memory for the next, as most reads of an old store need some.
type probeSet struct {
	// all has the probes that are in use, and spare ones within its capacity.
	all    []*probe
	places []table.Place
	owners []*probe
	keys   []byte
	// pointers is room for those that the probes yield.
	pointers []stretch
}

var probeSets = sync.Pool{New: func() any { return new(probeSet) }}

// newProbeSet returns one that must be released.
func newProbeSet() *probeSet { return probeSets.Get().(*probeSet) }

// add returns a probe of a table, which may be nil.
func (ps *probeSet) add(s *Store, t *table.Table, record point, keys probeKeys) *probe {
	n := len(ps.all)
	if ps.all = slices.Grow(ps.all, 1)[:n+1]; ps.all[n] == nil {
		ps.all[n] = new(probe)
	}
	p := ps.all[n]
	p.store, p.table, p.record, p.probeKeys, p.cursor.source = s, t, record, keys, p
	return p
}

func (ps *probeSet) release() {
	const mostKept = 4 << 10
	for _, p := range ps.all {
		if p.cursor.close(); cap(p.fetched) > mostKept {
			p.fetched = nil
		}
		*p = probe{fetched: p.fetched[:0]}
	}
	clear(ps.places)
	ps.all, ps.keys = ps.all[:0], ps.keys[:0]
	probeSets.Put(ps)
}

// probeKeys are those of a record's cuts, of the first and the last event that are wanted, and of where the search ends.
type probeKeys struct{ cuts, start, last, end []byte }

// keysFor returns keys that are good until the set is released.
func (ps *probeSet) keysFor(record point, field []byte, first, last, end uint64) probeKeys {
	key := func(field []byte, position uint64) []byte {
		at := len(ps.keys)
		ps.keys = eventsKey(ps.keys, record, field, position)
		return slices.Clip(ps.keys[at:])
	}
	return probeKeys{key(nil, 0), key(field, first), key(field, last), key(field, end)}
}

// firstPacks bounds what a probe reads unasked, as a page may be full long before its last position.
const firstPacks = 4

// locate appends the probe's first packs.
func (p *probe) locate(places []table.Place) (_ []table.Place, err error) {
	if p.heads != nil {
		var key [64]byte
		place, ok, err := p.heads.Locate(headsKey(key[:0], p.record))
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

// fetch reads the first packs of the wanted probes, all at once.
func (ps *probeSet) fetch(packs table.Reader, wanted func(*probe) bool) (err error) {
	places, owners := ps.places[:0], ps.owners[:0]
	for _, p := range ps.all {
		if !wanted(p) {
			continue
		}
		if places, err = p.locate(places); err != nil {
			return err
		}
		for len(owners) < len(places) {
			owners = append(owners, p)
		}
	}
	if ps.places, ps.owners = places, owners; len(places) == 0 {
		return nil
	}
	return packs.Read(places, func(i int, last, pack []byte) error {
		p, dictionary := ps.owners[i], ps.places[i].Dictionary
		if p.heads != nil {
			return p.takeHead(dictionary, last, pack)
		}
		return p.take(dictionary, last, pack)
	})
}

func (p *probe) takeHead(dictionary *compact.Dictionary, last, pack []byte) error {
	if p.heads = nil; keySlot(last) != p.record.slot {
		return nil
	}
	return findHead(dictionary, last, pack, p.record.key, func(h head) {
		if len(h.stretches) > 0 {
			p.fetched = h.appendAsPack(p.fetched)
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
	return scanPack(dictionary, last, pack, func(items []byte) bool {
		for r := codec.NewReader(items); r.More(); {
			from := len(items) - r.Len()
			order := bytes.Compare(r.Bytes(), p.record.key)
			if s.read(&r); order > 0 {
				return false
			} else if order == 0 {
				p.fetched = append(p.fetched, items[from:len(items)-r.Len()]...)
			}
		}
		return true
	})
}

func (p *probe) next() (slot, []byte, error) {
	if !p.begun && len(p.fetched) > 0 {
		p.begun = true
		return p.record.slot, p.fetched, nil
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
