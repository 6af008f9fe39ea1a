package table

import (
	"runtime"
	"unsafe"

	"github.com/FastFilter/xorfilter"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/recycle"
)

// A filter is a binary fuse filter with fingerprints of one byte or two. It takes an eighth more than
// the least that its rate of false alarms allows, where a Bloom filter takes half more.
// The library's hashing is thus part of the disk format, and TestFileKeepsItsFormat guards it.
//
// To build one takes 45 to 65 ns a key, with no pause. So a large filter may be in slices, which share the hashes out evenly.
//
//	filter   slice ...
//	slice    seed, length of a segment, count of segments, width (8 bytes each); fingerprints
type filter struct {
	// Only one of these has slices.
	coarse []xorfilter.BinaryFuse[uint8]
	fine   []xorfilter.BinaryFuse[uint16]
	memory *memory
}

// sliceKeys take a millisecond, and are built within a core's own cache. A slice of this size needs a tenth more room for each than one of a million.
const sliceKeys = 24 << 10

func sliceOf(hash uint64, count int) int { return int(uint64(uint32(hash)) * uint64(count) >> 32) }

func (f *filter) admits(hash uint64) (ok bool) {
	if f.fine != nil {
		ok = f.fine[sliceOf(hash, len(f.fine))].Contains(hash)
	} else {
		ok = f.coarse[sliceOf(hash, len(f.coarse))].Contains(hash)
	}
	runtime.KeepAlive(f)
	return ok
}

type filterBuilder struct {
	xorfilter.BinaryFuseBuilder
	slice []uint64
}

// These are enough for a checkpoint and a merge.
var filterBuilders = make(recycle.Few[filterBuilder], 2)

// appendFilter makes a single slice if rest is nil. Otherwise it calls rest between slices. A sieve, if given, gets the hashes too.
func appendFilter[T uint8 | uint16](buf []byte, all *hashes, shared *sieve, rest func()) ([]byte, error) {
	builder := filterBuilders.Get()
	defer filterBuilders.Put(builder)
	count := 1
	if rest != nil {
		count = max(all.count/sliceKeys, 1)
	}
	for i := range count {
		if i > 0 {
			rest()
		}
		if builder.slice = all.appendSlice(builder.slice[:0], i, count); shared != nil {
			shared.add(builder.slice)
		}
		f, err := xorfilter.BuildBinaryFuse[T](&builder.BinaryFuseBuilder, builder.slice)
		if err != nil {
			return buf, err
		}
		width := int(unsafe.Sizeof(T(0)))
		for _, n := range [...]uint64{f.Seed, uint64(f.SegmentLength), uint64(f.SegmentCount), uint64(width)} {
			buf = codec.AppendFixed(buf, n)
		}
		buf = append(buf, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(f.Fingerprints))), width*len(f.Fingerprints))...)
	}
	return buf, nil
}

func (t *Table) parseFilter(m *memory) (*filter, error) {
	data, err := t.unseal(m.bytes, t.filterAt)
	f := &filter{memory: m}
	for err == nil && len(data) > 0 {
		r := codec.NewReader(data)
		seed, length, count, width := r.Fixed(), r.Fixed(), r.Fixed(), r.Fixed()
		fingerprints, size := data[len(data)-r.Len():], (count+2)*length*width
		if size == 0 || size > uint64(len(fingerprints)) {
			return nil, errSpoilt
		}
		if data = fingerprints[size:]; width == 1 {
			f.coarse = append(f.coarse, fuse[uint8](seed, uint32(length), uint32(count), fingerprints))
		} else {
			f.fine = append(f.fine, fuse[uint16](seed, uint32(length), uint32(count), fingerprints))
		}
	}
	if err != nil || (f.coarse == nil) == (f.fine == nil) {
		return nil, errSpoilt
	}
	return f, nil
}

func fuse[T uint8 | uint16](seed uint64, length, count uint32, fingerprints []byte) xorfilter.BinaryFuse[T] {
	return xorfilter.BinaryFuse[T]{
		Seed: seed, SegmentLength: length, SegmentLengthMask: length - 1, SegmentCount: count, SegmentCountLength: count * length,
		Fingerprints: unsafe.Slice((*T)(unsafe.Pointer(&fingerprints[0])), (count+2)*length),
	}
}
