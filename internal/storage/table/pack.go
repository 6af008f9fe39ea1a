package table

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// A Place is where a pack lies.
type Place struct {
	table  *Table
	offset int64
	size   int
	// Dictionary is the table's, if it has one. Its names are good only while the pointer is kept alive.
	Dictionary *compact.Dictionary
}

// Equal reports whether two are of the same pack.
func (p Place) Equal(other Place) bool { return p.table == other.table && p.offset == other.offset }

// These are the flags of a stored pack. A padded one has the length of its bytes, and zeros behind them.
const compressedPack, paddedPack = 1, 2

// An opener has room for one pack as it was given.
type opener struct{ plain []byte }

// open checks and decodes the pack that was stored at an offset.
func (o *opener) open(t *Table, offset int64, stored []byte) (last, pack []byte, _ error) {
	data, err := t.unseal(stored, offset)
	r := codec.NewReader(data)
	last, flags := r.Bytes(), r.Uint()
	if pack = data[len(data)-r.Len():]; flags&paddedPack != 0 {
		pack = r.Bytes()
	}
	if flags&compressedPack != 0 {
		o.plain, err = s2.Decode(o.plain[:cap(o.plain)], pack)
		pack = o.plain
	}
	if err != nil || r.Err() != nil {
		return nil, nil, errSpoilt
	}
	return last, slices.Clip(pack), nil
}
