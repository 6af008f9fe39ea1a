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

// A batch turns buffered writes into segments: one of heads and events, one of completion records, and perhaps an event file.
// It may hand some of those over to other batches, which run beside it (share.go).
type batch struct {
	*batchOutput
	// parts are those that this batch writes.
	parts batchParts
	// helpers wait for the segments of the others.
	helpers []func() ([]*segment, error)

	// pause, if set, is called every so often with about how many bytes of writes are done.
	pause func(done int)
	// worked counts each write once for each time that it is read, and done a share of it for each.
	worked, pausedAt, done int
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

// batchOutput is common to the batches that share a tape. Each field that changes belongs to the one that has its part.
type batchOutput struct {
	// view has all that the batch's slots held before.
	view *view

	records *recordWriter

	// file, if set, takes the events, and rows gets pointers to them, with the file's origin.
	file   *runWriter
	origin uint64
	lender *lender

	rows *rowWriter
	// inherited has pointers that the heads get besides (inherit.go).
	inherited *inheritance
	// erases is set once a cut may hide events that were saved before.
	erases bool
	hides  hiding
	// cuts has those that may hide events in the view's event files.
	cuts map[sampledRecord]cuts
}

type batchParts struct{ rows, file, records bool }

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
	output := &batchOutput{
		rows:    s.newRowWriter(topLevel),
		records: s.newRecordWriter(),
		view:    s.current(),
		hides:   hiding{},
		cuts:    map[sampledRecord]cuts{},

		inherited: new(inheritance),
	}
	return output.newBatch(batchParts{rows: true, records: true}, s.sizes.decoded)
}

func (o *batchOutput) newBatch(parts batchParts, decoded int) *batch {
	return &batch{batchOutput: o, parts: parts, decoded: decoded, slotWrites: spareSlotWrites.Get().(*slotWrites)}
}

// add writes what one slot has buffered. Slots must come in rising order.
func (b *batch) add(slot slot, chunks []chunk) {
	b.slot = slot
	b.sort(chunks)
	b.prefetchEncoders()

	// These are filled field by field. A literal would be copied, in loads that must wait for its stores.
	r, h := record{slot: slot}, head{point: point{slot: slot}}
	b.byClient.each(func(number int, _ bool) {
		w := b.read(chunks, number)
		if !b.needsKeys() {
			b.fetchUpcoming()
		}
		r.client, r.seq, r.Fingerprint, r.Answer = w.Client, w.Seq, w.Fingerprint, w.Answer
		b.records.add(&r)
	})
	var erased bool
	b.byKey.each(func(number int, last bool) {
		w := b.read(chunks, number)
		b.fetchUpcoming()
		b.latest.add(w.Head)
		if w.Erases() {
			erased, b.events, b.drops = true, b.events[:0], b.drops[:0]
		}
		b.gatherEvents(w, b.ownLender().firstOf(number))
		if last {
			h.key, h.value = w.Key, b.latest.take()
			b.addRow(&h, erased)
			erased = false
		}
	})
}

func (b *batch) needsKeys() bool { return b.parts.rows || b.parts.file }

func (b *batch) fetchUpcoming() {
	if len(b.upcoming) > 0 {
		prefetch.Slice(b.upcoming[0])
		b.upcoming = b.upcoming[1:]
	}
}

func (b *batch) ownLender() *lender {
	if !b.parts.file {
		return nil
	}
	return b.lender
}

// prefetchEncoders follows sort. A checkpoint yields after every few slots, and mostly goes on with another processor.
func (b *batch) prefetchEncoders() {
	if len(b.places) < compact.WorthPrefetch || b.file == nil {
		return
	}
	if b.parts.records {
		b.records.prefetchEncoder()
	}
	if b.parts.rows {
		b.rows.heads.prefetchEncoder()
	}
	if b.parts.file {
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
	var r entry.Reader
	for i, chunk := range chunks {
		if i+prefetchDistance < len(chunks) {
			prefetch.Slice(chunks[i+prefetchDistance])
		}
		for r.StartWrites(chunk); r.Len() > 0; {
			number, at := len(b.places), placeOf(i, len(chunk)-r.Len())
			w := b.roomFor(number)
			if !r.Next(w) {
				break
			}
			w.Head, w.Answer = chunk.withSlack(w.Head), chunk.withSlack(w.Answer)
			b.places = append(b.places, at)
			b.ownLender().countWrite(len(w.Events))
			if len(w.Key) > 0 && b.needsKeys() {
				b.byKey.add(w.Key, number)
			}
			if w.Completes() && b.parts.records {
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
	passes := 2 // Add reads each write so many times.
	if b.parts.records && b.needsKeys() {
		passes++
	}
	b.done, b.pausedAt = b.done+(b.worked-b.pausedAt)/passes, b.worked
	if b.pause != nil {
		b.pause(b.done)
	}
}

// addRow writes a record's head with what was gathered for it. An empty head has no events, and is written only to hide older ones.
func (b *batch) addRow(h *head, erased bool) {
	var cuts cuts
	if len(b.drops) > 0 {
		cuts = b.applyDrops().cuts()
	}
	if len(h.value) == 0 {
		erased, b.events = true, b.events[:0]
	}
	if erased {
		cuts = erasure
	}
	if !ascend(b.events) {
		b.sortEvents()
	}
	if b.parts.file && len(b.events) > 0 {
		b.file.addEvents(&h.point, b.events, b.lender)
	}
	if b.parts.rows {
		b.addHead(h, cuts)
	}
	b.events = b.events[:0]
}

// addHead also writes the gathered events, or the pointers to them. Those are in order of field and position.
func (b *batch) addHead(h *head, cuts cuts) {
	if len(cuts) > 0 {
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
	if len(h.value) == 0 && len(cuts) == 0 {
		return
	}
	b.rows.addHead(h, cuts)
	for i := range b.events {
		if e := &b.events[i]; b.file == nil {
			b.rows.events.addEvent(e)
		} else {
			b.inherited.addBefore(e, &b.rows.events)
			b.rows.events.addPointer(e.field, e.position, pointer{b.origin, 1})
		}
	}
	b.inherited.addBefore(nil, &b.rows.events)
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

// end returns the segments of the batch, and of those that it has handed parts to.
func (b *batch) end() (added []*segment, err error) {
	spareSlotWrites.Put(b.slotWrites)
	b.slotWrites = nil
	take := func(more []*segment, failure error) { added, err = append(added, more...), cmp.Or(err, failure) }
	if b.parts.rows {
		take(b.rows.end())
		b.hides.addEventFiles(b.view.files, b.cuts)
	}
	if b.parts.file {
		take(b.file.endUnless(err))
	}
	if b.parts.records && err != nil {
		b.records.abort()
	} else if b.parts.records {
		take(b.records.end())
	}
	for _, await := range slices.Backward(b.helpers) {
		take(await())
	}
	if err != nil {
		b.records.store.abandon(added)
		return nil, err
	}
	for _, segment := range added {
		if segment.level != recordsLevel {
			segment.hides = b.hides
		}
	}
	return added, nil
}
