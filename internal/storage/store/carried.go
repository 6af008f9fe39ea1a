package store

import (
	"bytes"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// In format 9 a head carries its record's cuts and pointers, so one read brings both and the key is stored once.
// In a plain pack they follow the head as one string, after an empty key. A head carries all that its segment has of
// the record's stretches, or none. Those of a record with events in the tree, or with very many pointers, lie in the table of events.

// appendAsPack makes a pack of events of what a head carries. Only its first stretch has the key.
func (h *head) appendAsPack(buf []byte) []byte {
	return append(codec.AppendBytes(buf, h.key), h.stretches[1:]...)
}

// hasFewEvents reports whether the heads that are merged from some segments should carry their stretches.
// If many records have events in the tree, a reader would have to read the head only to learn that it carries nothing.
func hasFewEvents(segments []*segment) bool {
	var heads, events int64
	for _, in := range segments {
		if in.old != nil {
			return false
		}
		if heads += in.main.Size; in.events != nil {
			events += in.events.Size
		}
	}
	return events <= heads
}

// carriedLately has what some heads carried that were lately read from the disk. A reader of a history has often
// just asked for the head, and need not read that pack again. An entry is never out of date, as it names its segment.
type carriedLately [4096]struct {
	sync.Mutex
	segment uint64
	slot    slot
	// pack has size bytes, as appendAsPack makes them.
	size int
	pack [232]byte
}

func (c *carriedLately) note(in *segment, hash uint64, h *head) {
	e := &c[hash%uint64(len(c))]
	if len(h.stretches) == 0 || len(h.key)+len(h.stretches) >= len(e.pack) {
		return
	}
	e.Lock()
	defer e.Unlock()
	e.segment, e.slot, e.size = in.id, h.slot, len(h.appendAsPack(e.pack[:0]))
}

// appendTo adds nothing if the head must be read.
func (c *carriedLately) appendTo(buf []byte, in *segment, hash uint64, record point) []byte {
	e := &c[hash%uint64(len(c))]
	e.Lock()
	defer e.Unlock()
	if r := codec.NewReader(e.pack[:e.size]); e.segment != in.id || e.slot != record.slot || !bytes.Equal(r.Bytes(), record.key) {
		return buf
	}
	return append(buf, e.pack[:e.size]...)
}
