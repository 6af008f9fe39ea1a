package store

import (
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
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

// A storedHead is one whose value and stretches may still be coded.
type storedHead struct {
	head
	// dictionary is nil if they are not. Otherwise coded has both, with the bases of their pack.
	dictionary *compact.Dictionary
	bases
	coded []byte
}

// decode sets the value and the stretches. They are good until d is used again.
func (h *storedHead) decode(d *packDecoder) error {
	if h.dictionary == nil {
		return nil
	}
	d.dictionary, d.bases = h.dictionary, h.bases
	r := codec.NewReader(h.coded)
	d.plain = d.dictionary.DecodePart(d.plain[:0], &r, d.time)
	size := len(d.plain)
	for r.More() {
		d.plain = d.appendStretch(d.plain, nil, &r)
	}
	if h.value, h.stretches = d.plain[:size:size], d.plain[size:]; r.Err() != nil {
		return damaged("a pack of slot %d: %v", h.slot, r.Err())
	}
	return nil
}

// headCursor walks the heads of a segment. The present head's bytes are good until the cursor moves.
type headCursor struct {
	storedHead
	packCursor
	// keepsCoded is set if the caller decodes the heads that it needs.
	keepsCoded bool
	decoder    *packDecoder
}

// start moves to the first head from the span's start on, and reports whether there is one. The cursor may pass the span's end.
func (c *headCursor) start(s *Store, in *segment, wanted span) bool {
	if in.old != nil {
		c.source = s.oldHeads(in, wanted)
	} else {
		packs := s.tablePacks(in.main, headsKey(nil, wanted.start), headsKey(nil, wanted.end))
		c.source, c.decoder = storedHeads{packs, &c.storedHead}, packs.decoder
	}
	for c.move() {
		if c.compare(wanted.start) >= 0 {
			return c.finishMove()
		}
	}
	return false
}

func (c *headCursor) next() bool { return c.move() && c.finishMove() }

// move decodes only the key.
func (c *headCursor) move() bool {
	if !c.more() {
		return false
	}
	if c.slot = c.packSlot; c.dictionary == nil {
		c.read(&c.pack)
	} else {
		c.key = readKey(c.key, &c.pack)
		c.coded = c.pack.Bytes()
	}
	return c.pack.Err() == nil
}

func (c *headCursor) finishMove() bool {
	if !c.keepsCoded {
		c.fault = c.decode(c.decoder)
	}
	return c.fault == nil
}

// storedHeads yields the items of a table's packs as they are. It gives a head what the first of each is coded after.
type storedHeads struct {
	*tablePacks
	to *storedHead
}

func (p storedHeads) next() (slot, []byte, error) {
	if ok, err := p.move(); !ok {
		return 0, nil, err
	}
	last, pack := p.cursor.Last(), p.cursor.Pack()
	if p.to.dictionary = p.cursor.Dictionary(); p.to.dictionary == nil {
		return keySlot(last), pack, nil
	}
	d := p.decoder
	if d.begin(p.to.dictionary, last, pack); d.kind != headsPack {
		d.coded.Fail()
	}
	p.to.key, p.to.bases = append(p.to.key[:0], d.key...), d.bases
	if err := d.end(last); err != nil {
		return keySlot(last), nil, err
	}
	return keySlot(last), pack[len(pack)-d.coded.Len():], nil
}
