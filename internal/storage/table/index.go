package table

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"sort"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// An index gives each pack its low: the shortest key that is above the pack before,
// and not above the pack's own first item. The first pack's is empty.
//
//	index   a 1 and the dictionary, if the table has one; entry ..., mark ...
//	entry   how much of the last low this one repeats, the rest of it, the pack's size
//	mark    where an entry that repeats nothing starts (4 bytes), and where its pack does (8)
type index struct {
	entries, marks []byte
	// memory must be kept alive for as long as those are read.
	memory *memory
	// dictionary is nil, or points at names. So whoever has the dictionary keeps the memory alive.
	dictionary *compact.Dictionary
	names      compact.Dictionary
}

// dictionaryMark cannot begin an entry that repeats nothing.
const dictionaryMark = 1

const (
	packsPerMark = 32
	markSize     = 4 + 8
	// These sizes are only for prefetching.
	usualLow, usualEntry = 24, 7
)

type indexBuilder struct {
	entries, marks, low []byte
	packs               int
}

// lowBetween returns the low of a pack that begins with first, and follows one that ends with last.
func lowBetween(last, first []byte) []byte { return first[:codec.CommonPrefix(last, first)+1] }

func (b *indexBuilder) add(low []byte, offset int64, size int) {
	if b.packs%packsPerMark == 0 {
		b.marks = codec.AppendFixed(binary.LittleEndian.AppendUint32(b.marks, uint32(len(b.entries))), uint64(offset))
		b.low = b.low[:0]
	}
	repeated := codec.CommonPrefix(b.low, low)
	b.entries = codec.AppendUint(codec.AppendBytes(codec.AppendUint(b.entries, repeated), low[repeated:]), size)
	b.low = append(b.low[:0], low...)
	b.packs++
}

func (b *indexBuilder) appendTo(buf []byte, dictionary *compact.Dictionary) []byte {
	if dictionary != nil {
		buf = dictionary.AppendForView(append(buf, dictionaryMark))
	}
	return append(append(buf, b.entries...), b.marks...)
}

func (t *Table) parseIndex(m *memory) (*index, error) {
	data, err := t.unseal(m.bytes, t.indexAt)
	x := &index{memory: m}
	if len(data) > 0 && data[0] == dictionaryMark {
		r := codec.NewReader(data[1:])
		x.names, x.dictionary = compact.View(&r), &x.names
		data = data[len(data)-r.Len():]
	}
	split := len(data) - (t.Packs+packsPerMark-1)/packsPerMark*markSize
	if err != nil || split <= 0 {
		return nil, errSpoilt
	}
	x.entries, x.marks = data[:split], data[split:]
	return x, nil
}

func (x *index) mark(i int) (entries codec.Reader, offset int64) {
	mark := x.marks[i*markSize:]
	return codec.NewReader(x.entries[binary.LittleEndian.Uint32(mark):]), int64(binary.LittleEndian.Uint64(mark[4:]))
}

func (x *index) entryOf(mark int) *byte {
	return &x.entries[binary.LittleEndian.Uint32(x.marks[mark*markSize:])]
}

// lastMark returns the last mark that is not too far. The first never is.
func (x *index) lastMark(tooFar func(low []byte, offset int64) bool) (entries codec.Reader, offset int64) {
	first, count := 0, len(x.marks)/markSize
	for count > 1 {
		// Each mark costs two waits for memory. Those of all that divide the range into parts overlap.
		const parts = 8
		step := (count + parts - 1) / parts
		for at := step; at < count; at += step {
			prefetch.Object(&x.marks[(first+at)*markSize])
		}
		for at := step; at < count; at += step {
			prefetch.From(x.entryOf(first+at), usualLow)
		}
		passed := step * sort.Search((count-1)/step, func(i int) bool {
			entries, offset := x.mark(first + (i+1)*step)
			entries.Uint()
			return tooFar(entries.Bytes(), offset)
		})
		first, count = first+passed, min(step, count-passed)
	}
	prefetch.From(x.entryOf(first), packsPerMark*usualEntry)
	return x.mark(first)
}

// locate finds the last pack whose low is not above key.
func (x *index) locate(key []byte) (offset int64, size int) {
	offset, size, _ = x.locateRange(key, key)
	return offset, size
}

// locateRange is locate for the first key, and also reports whether the last belongs to the same pack.
func (x *index) locateRange(first, last []byte) (offset int64, size int, hasLast bool) {
	defer runtime.KeepAlive(x)
	entries, offset := x.lastMark(func(low []byte, _ int64) bool { return bytes.Compare(low, first) > 0 })
	// The last low is not above the key, and shares so many bytes with it. One that repeats more differs from the key in the same byte.
	for matched := 0; entries.More(); {
		if repeated, rest := int(entries.Uint()), entries.Bytes(); repeated <= matched {
			if bytes.Compare(rest, first[repeated:]) > 0 {
				return offset, size, bytes.HasPrefix(last, first[:repeated]) && bytes.Compare(rest, last[repeated:]) > 0
			}
			matched = repeated + codec.CommonPrefix(rest, first[repeated:])
		}
		offset, size = offset+int64(size), int(entries.Uint())
	}
	return offset, size, true
}

// A walk goes through an index's entries.
type walk struct {
	index   *index
	entries codec.Reader
	// from is the offset of the first pack that next stops at.
	from int64

	low    []byte
	offset int64
	size   int
}

func (x *index) walkFrom(from int64) walk {
	entries, offset := x.lastMark(func(_ []byte, offset int64) bool { return offset > from })
	return walk{index: x, entries: entries, from: from, offset: offset}
}

func (w *walk) next() (ok bool) {
	for !ok && w.entries.More() {
		repeated := w.entries.Uint()
		w.low = append(w.low[:repeated], w.entries.Bytes()...)
		w.offset, w.size = w.offset+int64(w.size), int(w.entries.Uint())
		ok = w.offset >= w.from
	}
	runtime.KeepAlive(w.index)
	return ok
}
