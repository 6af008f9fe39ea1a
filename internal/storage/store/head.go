package store

import (
	"github.com/parcelwise/waybill/internal/base/codec"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// A head is what one segment knows of a record's values. The newest has them all,
// or is a patch to the older ones. So no checkpoint has to read what came before.
type head struct {
	point
	// value is empty once the record is erased.
	value []byte
	// stretches are those that the head carries (carried.go). Only read sets them.
	stretches []byte
}

// appendTo adds h, less its slot and its stretches, to a pack.
func (h *head) appendTo(pack []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(pack, h.key), h.value)
}

func (h *head) read(pack *codec.Reader) {
	if h.key, h.value, h.stretches = pack.Bytes(), pack.Bytes(), nil; pack.More() && pack.Peek() == 0 {
		pack.Bytes()
		h.stretches = pack.Bytes()
	}
}

// A fold adds up the heads that one record's writes have logged, oldest first. It copies only if it meets a patch.
type fold struct {
	value, buffer []byte
	begun, copied bool
}

func (f *fold) add(logged []byte) {
	if !f.begun || !fields.IsPatch(logged) {
		f.value, f.begun, f.copied = logged, true, false
		return
	}
	if !f.copied {
		f.buffer, f.copied = append(f.buffer[:0], f.value...), true
	}
	f.buffer = fields.Apply(f.buffer, logged)
	f.value = f.buffer
}

// take returns the sum, which is good until the next add starts a new one.
func (f *fold) take() []byte {
	f.begun = false
	return f.value
}

// headCursor walks the heads of a segment. The present head's bytes are good until the cursor moves.
type headCursor struct {
	head
	packCursor
}

// start moves to the first head from the span's start on, and reports whether there is one. The cursor may pass the span's end.
func (c *headCursor) start(s *Store, in *segment, wanted span) bool {
	if in.old != nil {
		c.source = s.oldHeads(in, wanted)
	} else {
		c.source = s.packsOf(in.main, headsKey(nil, wanted.start), headsKey(nil, wanted.end))
	}
	for c.next() {
		if c.compare(wanted.start) >= 0 {
			return true
		}
	}
	return false
}

func (c *headCursor) next() bool {
	if !c.more() {
		return false
	}
	c.slot = c.packSlot
	c.read(&c.pack)
	return c.pack.Err() == nil
}
