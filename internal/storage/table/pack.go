package table

import (
	"slices"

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
