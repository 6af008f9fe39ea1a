package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A list wants a few heads of each of many shards, where a scan wants many of one. So it reads single
// packs, as look-ups do, and shares its waits for the disk.

const (
	// shardsAtOnce keeps a few hundred reads in flight.
	shardsAtOnce = 12
	// A step reads so many packs of a segment at most. The first may end just before the wanted keys, so one is too few.
	leastStepPacks, mostStepPacks = 2, 16
	// headsPerPack is a guess, for a segment that is not read by packs.
	headsPerPack = 32
)

// List gives a collector the heads of some shards, from a key on. Each shard is read
// as of one moment, with at least the entries that were applied before the call.
// It calls yield now and then, as on a small machine a round may be waiting for this processor.
func (s *Store) List(shards []uint32, from string, into state.Collector, yield func()) error {
	return s.tables.Together(min(len(shards), shardsAtOnce), func(_ int, packs table.Reader) (err error) {
		l := listing{reader: reader{s, packs}, into: into}
		for len(shards) > 0 && err == nil {
			shard := shards[0]
			shards = shards[1:]
			into.Begin()
			if err = l.list(shard, from); len(shards)%shardsAtOnce == 0 {
				yield()
			}
		}
		return err
	})
}

// A listing reads one shard after another, each in steps.
type listing struct {
	reader
	into state.Collector

	slot slot
	// The step is for these keys and all between them. It ends where any segment's packs do.
	from, through string
	// heads are the step's. Of two with one key, the newer comes first. Those from packs lie in copies.
	heads  []head
	copies []byte

	first, last []byte
	places      []table.Place
	// roles has that of each place.
	roles []packRole
}

// A packRole says what a pack is to its segment's part of a step.
type packRole struct {
	*segment
	// If more is set, the last pack is not the last that the step could use.
	first, last, more bool
}

func (l *listing) list(shard uint32, from string) (err error) {
	r, err := l.readByCursors(shard, func(v *view, slot slot) []*segment {
		return v.within(span{point{slot, codec.View(from)}, point{slot, codec.View(max(from, l.into.Through()))}.next()})
	})
	if err != nil {
		return err
	}
	defer r.finish(&err)
	l.slot, l.from = r.slot, from
	for buffered := l.buffered(r.backlogs); l.from <= l.into.Through(); l.from = l.through + "\x00" {
		if err := l.step(buffered, r.segments); err != nil {
			return err
		}
		slices.SortStableFunc(l.heads, func(a, b head) int { return bytes.Compare(a.key, b.key) })
		for heads := l.heads; len(heads) > 0 && !l.isPast(heads[0].key); {
			sum := heads[0]
			for heads = heads[1:]; len(heads) > 0 && bytes.Equal(heads[0].key, sum.key); heads = heads[1:] {
				sum.value = fields.Under(sum.value, heads[0].value)
			}
			if fields.IsPatch(sum.value) {
				return damaged("shard %d has a patch for %q, and no head", shard, sum.key)
			}
			l.into.Take(shard, sum.key, sum.value)
		}
		for len(buffered) > 0 && string(buffered[0].key) <= l.through {
			buffered = buffered[1:]
		}
	}
	return nil
}

func (l *listing) isPast(key []byte) bool {
	return string(key) > l.through || string(key) > l.into.Through()
}

// buffered returns the wanted heads that are on tape, in order.
func (l *listing) buffered(backlogs []backlog) (heads []head) {
	values, through := map[string][]byte{}, l.into.Through()
	var w entry.Write
	for _, b := range slices.Backward(backlogs) {
		for range b.blocks.walk(b.entries, &w) {
			if key := codec.ViewString(w.Key); key != "" && key <= through && key >= l.from {
				if older, seen := values[key]; seen {
					w.Head = fields.Under(w.Head, older)
				}
				values[key] = w.Head
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		heads = append(heads, head{point: point{l.slot, codec.View(key)}, value: values[key]})
	}
	return heads
}

func (l *listing) step(buffered []head, segments []*segment) error {
	packs := min(max(leastStepPacks, 2*len(l.copies)/l.sizes.pack/max(len(segments), 1)), mostStepPacks)
	l.through, l.copies = l.into.Through(), l.copies[:0]
	if most := mostStepPacks * headsPerPack; len(buffered) > most {
		buffered = buffered[:most]
		l.through = min(l.through, string(buffered[most-1].key))
	}
	l.heads = append(l.heads[:0], buffered...)
	start := point{l.slot, codec.View(l.from)}
	segments = those(segments, func(in *segment) bool {
		if in.start.compare(start) > 0 {
			l.through = min(l.through, string(in.start.key)) // A large shard has thousands side by side.
		}
		return in.end.compare(start) > 0 && !in.gaps.cover(l.slot, l.from, l.through)
	})
	// An old segment comes last.
	tabled := len(segments)
	if tabled > 0 && segments[tabled-1].old != nil {
		tabled--
	}
	err := l.readPacks(segments[:tabled], packs)
	if err != nil && l.harmless(err) {
		l.heads, tabled, err = l.heads[:len(buffered)], 0, nil // Only a cursor can pass over that.
	}
	for ; err == nil && tabled < len(segments); tabled++ {
		err = l.readByCursor(segments[tabled], packs*headsPerPack)
	}
	return err
}

func (l *listing) readPacks(segments []*segment, most int) (err error) {
	l.first = headsKey(l.first[:0], point{l.slot, codec.View(l.from)})
	l.last = headsKey(l.last[:0], point{l.slot, codec.View(l.through)})
	l.places, l.roles = l.places[:0], l.roles[:0]
	for _, in := range segments {
		var more bool
		if l.places, more, err = in.main.Span(l.places, l.first, l.last, most); err != nil {
			return err
		}
		for first := true; len(l.roles) < len(l.places); first = false {
			l.roles = append(l.roles, packRole{in, first, len(l.roles) == len(l.places)-1, more})
		}
	}
	beyond := l.through + "\x00"
	var found gap
	decoder := newPackDecoder()
	defer decoder.release()
	return l.packs.Read(l.places, func(i int, last, pack []byte) error {
		role := l.roles[i]
		if role.first {
			found = gap{from: l.from}
		}
		if keySlot(last) == l.slot {
			if l.through = min(l.through, l.into.Through()); role.last && role.more {
				l.through = min(l.through, string(keyPoint(last).key))
			}
			pack, err := decoder.decode(l.places[i].Dictionary, last, pack)
			if err := cmp.Or(err, l.takePack(pack, &found)); err != nil {
				return err
			}
		}
		if role.last {
			role.gaps.note(l.slot, gap{found.from, cmp.Or(found.until, beyond)})
		}
		return nil
	})
}

// takePack also finds the keys on both sides of the step's start.
func (l *listing) takePack(pack []byte, found *gap) error {
	var h head
	var before []byte
	r := codec.NewReader(pack)
	for r.More() {
		if h.read(&r); string(h.key) < l.from {
			before = h.key
			continue
		}
		if found.until == "" {
			found.until = string(h.key)
		}
		if string(h.key) > l.through {
			break
		}
		l.keep(&h)
	}
	if r.Err() != nil {
		return damaged("a pack of slot %d: %v", l.slot, r.Err())
	}
	if before != nil {
		found.from = string(before) + "\x00"
	}
	return nil
}

func (l *listing) readByCursor(in *segment, most int) error {
	wanted := span{point{l.slot, []byte(l.from)}, point{l.slot, codec.View(l.through)}.next()}
	if !in.overlaps(wanted) {
		return nil
	}
	var c headCursor
	defer c.close()
	for ok := c.start(l.Store, in, wanted); ok && c.slot == l.slot && !l.isPast(c.key); ok = c.next() {
		l.keep(&c.head)
		if most--; most == 0 {
			l.through = string(c.key)
		}
	}
	return c.err()
}

func (l *listing) keep(h *head) {
	at := len(l.copies)
	l.copies = append(append(l.copies, h.key...), h.value...)
	l.heads = append(l.heads, head{point: point{l.slot, l.copies[at:][:len(h.key)]}, value: slices.Clip(l.copies[at+len(h.key):])})
}
