package table

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A Place is where a pack lies. Places of the same pack are equal.
type Place struct {
	table  *Table
	offset int64
	size   int
}

// buffers hold packs as they are stored, and one as it was given.
type buffers struct{ stored, plain []byte }

var readBuffers = sync.Pool{New: func() any { return new(buffers) }}

// fill reads part of a table into stored.
func (b *buffers) fill(t *Table, offset int64, size int) error {
	b.stored = slices.Grow(b.stored[:0], size)[:size]
	err := t.readAt(b.stored, offset)
	if err != nil {
		b.stored = b.stored[:0]
	}
	return err
}

// open checks and decodes the pack that was stored at an offset.
func (b *buffers) open(t *Table, offset int64, stored []byte) (last, pack []byte, _ error) {
	data, err := t.unseal(stored, offset)
	r := codec.NewReader(data)
	last, compressed := r.Bytes(), r.Bool()
	pack = data[len(data)-r.Len():]
	if compressed {
		b.plain, err = s2.Decode(b.plain[:cap(b.plain)], pack)
		pack = b.plain
	}
	if err != nil || r.Err() != nil {
		return nil, nil, errSpoilt
	}
	return last, slices.Clip(pack), nil
}

// Read has the disk fetch all the packs at once, and visits them in order, each with its last key.
// The bytes are good until visit returns. The first error ends the reading.
func (s *Set) Read(places []Place, visit func(i int, last, pack []byte) error) (err error) {
	repeats := func(i int) bool { return i > 0 && places[i] == places[i-1] }
	for i, p := range places {
		if len(places) > 1 && !repeats(i) {
			p.table.announce(p.offset, p.size)
		}
	}
	b := readBuffers.Get().(*buffers)
	defer readBuffers.Put(b)
	var last, pack []byte
	for i, p := range places {
		if !repeats(i) {
			if err = b.fill(p.table, p.offset, p.size); err == nil {
				last, pack, err = b.open(p.table, p.offset, b.stored)
			}
		}
		if err != nil {
			return p.table.blamePack(p.offset, err)
		}
		if err := visit(i, last, pack); err != nil {
			return err
		}
	}
	return nil
}
