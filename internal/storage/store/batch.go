package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A batch turns buffered writes into the tables of one epoch.
type batch struct {
	epoch   uint64
	lists   *tableWriter
	heads   headWriter
	texts   *segmentWriter
	records recordWriter
	// garbage takes cuts and litter.
	garbage *tableWriter
	// deadlines are the present slot's.
	deadlines edits

	// view is the one that the batch follows, and iter is on it.
	view *view
	iter *pebble.Iterator

	// pause, if set, is called every so often with about how many bytes of writes are done.
	pause            func(done int)
	worked, pausedAt int
	// upcoming are the next slot's chunks, which are fetched while this one is worked on.
	upcoming []chunk

	// The slot being written, and its open pack of texts.
	slot       slot
	pack       []byte
	packNumber uint64

	// The slot's writes by number: where they are, and the first ones decoded.
	places            []place
	writes            []entry.Write
	decoded, meanSize int

	// Scratch space.
	byKey, byClient sorter
	byField         sorter
	events          []event
	drops           []drop
	stretches       []stretch
	key, value      []byte
	latest          fold
}

// newBatch is called in a new epoch. The batch must be ended.
func (s *Store) newBatch() (*batch, error) {
	v, iter, err := s.pinned()
	if err != nil {
		return nil, err
	}
	b := &batch{
		epoch:      s.epoch,
		decoded:    s.sizes.decoded,
		packNumber: v.nextPack,
		view:       v,
		iter:       iter,
		garbage:    s.newTableWriter(kindHole),
		lists:      s.newTableWriter(kindList),
		heads:      headWriter{segmentWriter: s.newSegmentWriter(kindHeads, s.epoch, s.epoch)},
		texts:      s.newSegmentWriter(kindTexts, s.epoch, s.epoch),
		records:    recordWriter{segmentWriter: s.newSegmentWriter(kindRecords, s.epoch, s.epoch)},
	}
	b.heads.filter.hashes = s.spareHashes
	b.heads.forMerging()
	b.records.forMerging()
	b.texts.plainTables = &s.plainTexts
	return b, nil
}

// add writes what one slot has buffered. Slots must come in rising order.
func (b *batch) add(slot slot, chunks []chunk) {
	b.slot = slot
	b.sort(chunks)

	b.byClient.each(func(number int, _ bool) {
		w := b.read(chunks, number)
		b.records.add(&record{slot, w.Client, w.Seq, w.Completion})
	})
	var move firstMove
	var erased bool
	b.byKey.each(func(number int, last bool) {
		w := b.read(chunks, number)
		if len(b.upcoming) > 0 {
			prefetch.Slice(b.upcoming[0])
			b.upcoming = b.upcoming[1:]
		}
		b.latest.add(w.Head)
		move.note(w)
		if w.Erases() {
			erased, b.events, b.drops = true, b.events[:0], b.drops[:0]
		}
		b.gatherEvents(w)
		if last {
			if move.seen {
				b.relist(w.Key, w.Head, move)
			}
			cuts := (erased || len(b.drops) > 0) && b.addCuts(w.Key, erased)
			b.addHead(w.Key, b.latest.take(), b.packEvents(), cuts)
			move, erased = firstMove{}, false
		}
	})
	b.endPack()
	b.deadlines.flush(b.lists)
	b.mayPause()
}

// gatherEvents adds a write's events and drops to those of its key.
func (b *batch) gatherEvents(w *entry.Write) {
	for i := range w.Events {
		if e := &w.Events[i]; e.Position == 0 {
			b.gatherDrop(e.Field, e.DropsBefore())
		} else {
			// A literal would be copied, in loads that must wait for its stores.
			b.events = append(b.events, event{})
			added := &b.events[len(b.events)-1]
			added.field, added.position, added.client, added.seq, added.text = e.Field, e.Position, w.Client, w.Seq, e.Text
		}
	}
}

// sort numbers a slot's writes, and finds the two orders in which they are needed.
func (b *batch) sort(chunks []chunk) {
	b.byKey.reset()
	b.byClient.reset()
	b.places = b.places[:0]
	before := b.worked
	for i, chunk := range chunks {
		if i+prefetchDistance < len(chunks) {
			prefetch.Slice(chunks[i+prefetchDistance])
		}
		r := entry.ReadWrites(chunk)
		for r.Len() > 0 {
			number, at := len(b.places), placeOf(i, len(chunk)-r.Len())
			w := b.roomFor(number)
			if !r.Next(w) {
				break
			}
			b.places = append(b.places, at)
			if len(w.Key) > 0 {
				b.byKey.add(w.Key, number)
			}
			if w.Completes() {
				b.byClient.add(w.Client, number)
			}
		}
		b.count(len(chunk))
	}
	b.meanSize = (b.worked - before) / max(len(b.places), 1)
}

// roomFor returns where a write is decoded to. Only a slot's first have a place each, as a hot one has millions.
func (b *batch) roomFor(number int) *entry.Write {
	number = min(number, b.decoded)
	if number == len(b.writes) {
		b.writes = append(b.writes, make([]entry.Write, 1+number)...)
	}
	return &b.writes[number]
}

// read returns a write, which is good until the next call.
func (b *batch) read(chunks []chunk, number int) *entry.Write {
	w := b.roomFor(number)
	if number >= b.decoded {
		chunk, offset := b.places[number].split()
		readWrite(chunks[chunk][offset:], w)
	}
	b.count(b.meanSize)
	return w
}

// count notes that add has read some bytes. An ordinary slot has no pause in its midst, where its writes would go cold.
func (b *batch) count(bytes int) {
	const betweenPauses = 512 << 10
	b.worked += bytes
	if b.worked-b.pausedAt >= betweenPauses {
		b.mayPause()
	}
}

func (b *batch) mayPause() {
	const passes = 3 // Add reads each write so many times.
	b.pausedAt = b.worked
	if b.pause != nil {
		b.pause(b.worked / passes)
	}
}

// packEvents packs the events gathered for one key, and returns where they went.
func (b *batch) packEvents() []stretch {
	b.stretches = b.stretches[:0]
	if slices.IsSortedFunc(b.events, func(a, b event) int { return compareNames(a.field, b.field) }) {
		for i := range b.events {
			b.packEvent(&b.events[i])
		}
	} else {
		// A stable sort in place would move each of a hot record's events hundreds of times.
		b.byField.reset()
		for i := range b.events {
			b.byField.add(b.events[i].field, i)
		}
		b.byField.each(func(i int, _ bool) { b.packEvent(&b.events[i]) })
	}
	b.events = b.events[:0]
	return b.stretches
}

func (b *batch) packEvent(e *event) {
	if len(b.pack) >= b.texts.sizes.pack {
		b.endPack()
	}
	if n := len(b.stretches); n > 0 && b.extends(&b.stretches[n-1], e) {
		b.stretches[n-1].count++
	} else {
		b.stretches = append(b.stretches, stretch{e.field, e.position, 1, b.epoch, b.packNumber, uint64(len(b.pack))})
	}
	b.pack = e.appendTo(b.pack)
}

func (b *batch) extends(s *stretch, e *event) bool {
	return s.pack == b.packNumber && s.last() != earlyEvents && s.last()+1 == e.position && bytes.Equal(s.field, e.field)
}

func (b *batch) endPack() {
	if len(b.pack) > 0 {
		b.setTexts(b.packNumber, b.pack)
		b.pack = b.pack[:0]
		b.packNumber++
	}
}

func (b *batch) setTexts(number uint64, pack []byte) {
	b.key = textsKey(b.key[:0], b.epoch, b.slot, number)
	b.texts.set(b.key, pack)
	b.texts.count(sample{b.slot, neverExpires}, len(pack))
}

// addHead writes even an empty head for a record that has cuts, to hide the older ones.
func (b *batch) addHead(key, value []byte, stretches []stretch, cuts bool) {
	b.value = b.value[:0]
	for i := range stretches {
		if s := &stretches[i]; s.first <= earlyEvents {
			b.value = s.appendTo(b.value)
		}
	}
	if h := (head{slot: b.slot, key: key, value: value, stretches: b.value}); cuts || !h.empty() {
		b.heads.add(&h)
	}
	b.addLate(key, stretches)
}

// addLate lists the stretches of late events. A table takes keys in order, and each only once.
func (b *batch) addLate(key []byte, stretches []stretch) {
	// Positions go back in a history whose head has lost a write, so stretches may be out of order, or end together.
	late := slices.DeleteFunc(stretches, func(s stretch) bool { return s.first <= earlyEvents })
	inOrder := func(a, b stretch) int { return cmp.Or(compareNames(a.field, b.field), cmp.Compare(a.last(), b.last())) }
	slices.SortFunc(late, inOrder)
	for len(late) > 0 {
		s := late[0]
		b.key, b.value = stretchKey(b.key[:0], b.slot, key, s.field, s.last()), b.value[:0]
		for ; len(late) > 0 && inOrder(late[0], s) == 0; late = late[1:] {
			b.value = late[0].appendTo(b.value)
		}
		b.lists.extend(b.key, b.value)
	}
}

// end adds the batch's segments to the view that will follow it, and returns its tables.
func (b *batch) end(next *view) []*tableWriter {
	next.nextPack = b.packNumber
	b.heads.close()
	b.heads.store.spareHashes = b.heads.filter.hashes
	next.heads = append(next.heads, b.heads.end()...)
	b.records.flush()
	next.records = append(next.records, b.records.end()...)
	next.texts = append(next.texts, b.texts.end()...)
	b.garbage.fail(b.iter.Close())
	return []*tableWriter{b.garbage, b.lists, b.heads.tableWriter, b.records.tableWriter, b.texts.tableWriter}
}
