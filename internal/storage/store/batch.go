package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A batch turns buffered writes into two segments: one of heads and events, and one of completion records.
type batch struct {
	rows    *rowWriter
	records *recordWriter
	// file, if set, takes the events, and rows gets pointers to them.
	file   *runWriter
	lender *lender
	// inherited has pointers that the heads get besides (inherit.go).
	inherited inheritance
	// erases is set once a cut may hide events that were saved before.
	erases bool
	// view has all that the batch's slots held before.
	view  *view
	hides hiding
	// cuts has those that may hide events in the view's event files.
	cuts map[sampledRecord]cuts

	// pause, if set, is called every so often with about how many bytes of writes are done.
	pause            func(done int)
	worked, pausedAt int
	// upcoming are the next slot's chunks, which are fetched while this one is worked on.
	upcoming []chunk

	// slot is the one being written.
	slot slot

	*slotWrites
	decoded, meanSize int

	// Scratch space.
	byField             sorter
	events, spareEvents []event
	drops               []drop
	latest              fold
}

// slotWrites has a slot's writes by number: where they are, the first ones decoded, and their two orders.
type slotWrites struct {
	places          []place
	writes          []entry.Write
	byKey, byClient sorter
}

// spareSlotWrites saves each checkpoint from growing them again to the size of its busiest slot.
var spareSlotWrites = sync.Pool{New: func() any { return &slotWrites{byKey: sorter{bytewise: true}} }}

// newBatch returns a batch, which must be ended.
func (s *Store) newBatch() *batch {
	return &batch{
		rows:    s.newRowWriter(topLevel),
		records: s.newRecordWriter(),
		view:    s.current(),
		hides:   hiding{},
		cuts:    map[sampledRecord]cuts{},
		decoded: s.sizes.decoded,

		slotWrites: spareSlotWrites.Get().(*slotWrites),
	}
}

// add writes what one slot has buffered. Slots must come in rising order.
func (b *batch) add(slot slot, chunks []chunk) {
	b.slot = slot
	b.sort(chunks)
	b.prefetchEncoders()

	b.byClient.each(func(number int, _ bool) {
		w := b.read(chunks, number)
		b.records.add(&record{slot, w.Client, w.Seq, w.Completion})
	})
	var erased bool
	b.byKey.each(func(number int, last bool) {
		w := b.read(chunks, number)
		if len(b.upcoming) > 0 {
			prefetch.Slice(b.upcoming[0])
			b.upcoming = b.upcoming[1:]
		}
		b.latest.add(w.Head)
		if w.Erases() {
			erased, b.events, b.drops = true, b.events[:0], b.drops[:0]
		}
		b.gatherEvents(w, b.lender.firstOf(number))
		if last {
			b.addRow(&head{point: point{slot, w.Key}, value: b.latest.take()}, erased)
			erased = false
		}
	})
	b.mayPause()
}

// prefetchEncoders follows sort. A checkpoint yields after about every slot, and mostly goes on with another processor.
func (b *batch) prefetchEncoders() {
	if len(b.places) >= compact.WorthPrefetch && b.file != nil {
		b.records.prefetchEncoder()
		b.rows.heads.prefetchEncoder()
		b.file.prefetchEncoder()
	}
}

// gatherEvents adds a write's events and drops to those of its key. They are numbered from first on.
func (b *batch) gatherEvents(w *entry.Write, first int32) {
	for i := range w.Events {
		if e := &w.Events[i]; e.Position == 0 {
			b.gatherDrop(e.Field, e.DropsBefore())
		} else {
			// A literal would be copied, in loads that must wait for its stores.
			b.events = append(b.events, event{})
			added := &b.events[len(b.events)-1]
			added.field, added.position, added.client, added.seq, added.text = e.Field, e.Position, w.Client, w.Seq, e.Text
			added.number = first + int32(i)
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
			b.lender.countWrite(len(w.Events))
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

// addRow writes a record's head with what was gathered for it. An empty head is written only to hide older ones.
func (b *batch) addRow(h *head, erased bool) {
	var cuts cuts
	if erased = erased || len(h.value) == 0; erased || len(b.drops) > 0 {
		if cuts = b.applyDrops().cuts(); erased {
			cuts = erasure
		}
		if !b.view.mayHaveBelow(h.point, topLevel, nil) {
			cuts = nil
		} else {
			b.hides.add(b.view, h.point, cuts)
			if b.erases = true; len(b.view.files) > 0 {
				b.cuts[h.sampled()] = cuts
			}
		}
	} else if entry.IsPrivate(h.key) && b.view.mayHaveBelow(h.point, topLevel, nil) {
		cuts = overwriting
	} else if len(b.inherited.byKey) > 0 {
		b.inherited.beginRecord(h.key)
	}
	if len(h.value) > 0 || len(cuts) > 0 {
		b.rows.addHead(h, cuts)
		b.addEvents(h.point)
		b.inherited.addBefore(nil, &b.rows.events)
	}
	b.events = b.events[:0]
}

// addEvents writes the gathered events in order of field and position.
func (b *batch) addEvents(record point) {
	if !ascend(b.events) {
		b.sortEvents()
	}
	if b.file != nil && len(b.events) > 0 {
		b.file.addEvents(record, b.events, b.lender)
	}
	for i := range b.events {
		if e := &b.events[i]; b.file == nil {
			b.rows.events.addEvent(e)
		} else {
			b.inherited.addBefore(e, &b.rows.events)
			b.rows.events.addPointer(e.field, e.position, pointer{b.file.highest, 1})
		}
	}
}

func compareEvents(a, b *event) int {
	return cmp.Or(compareNames(a.field, b.field), cmp.Compare(a.position, b.position))
}

func ascend(events []event) bool {
	for i := 1; i < len(events); i++ {
		if compareEvents(&events[i-1], &events[i]) >= 0 {
			return false
		}
	}
	return true
}

func (b *batch) sortEvents() {
	// A stable sort in place would move each of a hot record's events hundreds of times.
	b.byField.reset()
	for i := range b.events {
		b.byField.add(b.events[i].field, i)
	}
	sorted := b.spareEvents[:0]
	b.byField.each(func(i int, _ bool) { sorted = append(sorted, b.events[i]) })
	if b.events, b.spareEvents = sorted, b.events; ascend(sorted) {
		return
	}
	// Positions go back in a history whose head has lost a write. The later event counts.
	slices.Reverse(sorted)
	slices.SortStableFunc(sorted, func(a, b event) int { return compareEvents(&a, &b) })
	b.events = slices.CompactFunc(sorted, func(a, b event) bool { return a.position == b.position && bytes.Equal(a.field, b.field) })
}

// end returns the batch's segments.
func (b *batch) end() ([]*segment, error) {
	spareSlotWrites.Put(b.slotWrites)
	b.slotWrites = nil
	rows, err := b.rows.end()
	if b.file != nil {
		var file []*segment
		file, err = b.file.endUnless(err)
		rows = append(rows, file...)
	}
	if err != nil {
		b.records.abort()
		b.records.store.abandon(rows)
		return nil, err
	}
	records, err := b.records.end()
	if err != nil {
		b.records.store.abandon(rows)
		return nil, err
	}
	b.hides.addEventFiles(b.view.files, b.cuts)
	for _, added := range rows {
		added.hides = b.hides
	}
	return append(rows, records...), nil
}
