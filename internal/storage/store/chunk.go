package store

import (
	"iter"
	"unsafe"

	"github.com/parcelwise/waybill/internal/model/entry"
)

// A chunk holds whole encoded writes of one shard, in the order of their application.
type chunk []byte

// withSlack gives a part of the chunk the capacity that follows it, which spares the encoder a copy (compact.Slack). Nobody may append to it,
// or be writing to the chunk's spare capacity.
func (c chunk) withSlack(part []byte) []byte {
	if len(part) == 0 {
		return part
	}
	return c[uintptr(unsafe.Pointer(&part[0]))-uintptr(unsafe.Pointer(&c[0])):][:len(part)]
}

// A place is the number of a chunk or block, and an offset in it.
type place uint64

func placeOf(number, offset int) place { return place(number)<<32 | place(offset) }

func (p place) split() (number, offset int) { return int(p >> 32), int(uint32(p)) }

// walk reads into w each of the writes, which begin at start, and yields its place.
func walk(start place, writes []byte, w *entry.Write) iter.Seq[place] {
	return func(yield func(place) bool) {
		r := entry.ReadWrites(writes)
		for at := start; r.Next(w) && yield(at); {
			at = start + place(len(writes)-r.Len())
		}
	}
}

// readWrite reads the write at the start of data, and returns its size.
func readWrite(data []byte, w *entry.Write) int {
	r := entry.ReadWrites(data)
	r.Next(w)
	return len(data) - r.Len()
}
