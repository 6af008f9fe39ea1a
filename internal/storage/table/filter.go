package table

import (
	"runtime"
	"sync"
	"unsafe"

	"github.com/FastFilter/xorfilter"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A filter is a binary fuse filter with fingerprints of one byte or two. It takes an eighth more than
// the least that its rate of false alarms allows, where a Bloom filter takes half more.
// The library's hashing is thus part of the disk format, and TestFileKeepsItsFormat guards it.
//
//	filter   seed, length of a segment, count of segments, width (8 bytes each); fingerprints
type filter struct {
	// Only one of these has fingerprints.
	coarse xorfilter.BinaryFuse[uint8]
	fine   xorfilter.BinaryFuse[uint16]
	memory *memory
}

func (f *filter) admits(hash uint64) (ok bool) {
	if f.fine.Fingerprints != nil {
		ok = f.fine.Contains(hash)
	} else {
		ok = f.coarse.Contains(hash)
	}
	runtime.KeepAlive(f)
	return ok
}

var filterBuilders = sync.Pool{New: func() any { return new(xorfilter.BinaryFuseBuilder) }}

func appendFilter[T uint8 | uint16](buf []byte, hashes []uint64) ([]byte, error) {
	builder := filterBuilders.Get().(*xorfilter.BinaryFuseBuilder)
	defer filterBuilders.Put(builder)
	f, err := xorfilter.BuildBinaryFuse[T](builder, hashes)
	width := int(unsafe.Sizeof(T(0)))
	for _, n := range [...]uint64{f.Seed, uint64(f.SegmentLength), uint64(f.SegmentCount), uint64(width)} {
		buf = codec.AppendFixed(buf, n)
	}
	return append(buf, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(f.Fingerprints))), width*len(f.Fingerprints))...), err
}

func (t *Table) parseFilter(m *memory) (*filter, error) {
	data, err := t.unseal(m.bytes, t.filterAt)
	r := codec.NewReader(data)
	seed, length, count, width := r.Fixed(), r.Fixed(), r.Fixed(), r.Fixed()
	if err != nil || r.Len() == 0 || uint64(r.Len()) != (count+2)*length*width {
		return nil, errSpoilt
	}
	fingerprints := data[len(data)-r.Len():]
	if width == 1 {
		return &filter{coarse: fuse[uint8](seed, uint32(length), uint32(count), fingerprints), memory: m}, nil
	}
	return &filter{fine: fuse[uint16](seed, uint32(length), uint32(count), fingerprints), memory: m}, nil
}

func fuse[T uint8 | uint16](seed uint64, length, count uint32, fingerprints []byte) xorfilter.BinaryFuse[T] {
	return xorfilter.BinaryFuse[T]{
		Seed: seed, SegmentLength: length, SegmentLengthMask: length - 1, SegmentCount: count, SegmentCountLength: count * length,
		Fingerprints: unsafe.Slice((*T)(unsafe.Pointer(&fingerprints[0])), (count+2)*length),
	}
}
