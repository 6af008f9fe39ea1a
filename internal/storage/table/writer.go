package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/model/compact"
)

const (
	// bytesPerSync keeps the dirty pages few, so that the log's fsync never queues behind a whole table.
	bytesPerSync = 512 << 10
	// writeSize is about a millisecond's work for whoever makes the packs.
	writeSize = 256 << 10
	// sparedPacks are stored as they are, after one that hardly shrank.
	sparedPacks = 15
)

// Options say how a table is written. Readers need not know them.
type Options struct {
	// Compress is tried on each pack, but seldom where it gains little.
	Compress bool
	// Coarse halves the filter, which then admits one in 256 other keys, not one in 65,536.
	Coarse bool
	// Rest, if set, has a large filter built in slices, and is called between those. Only format 9 has such filters.
	Rest func()
	// Category tells the file system what the table is written for.
	Category vfs.DiskWriteCategory
}

// A Writer makes one table. It keeps its first error for Finish to return.
type Writer struct {
	// Dictionary, if set, is stored with the index, as it is when Finish is called.
	Dictionary *compact.Dictionary

	set     *Set
	options Options
	info    Info
	*scratch
	hashes hashes
	// file is nil until the first write, and has written bytes.
	file    vfs.File
	written int64
	spared  int
	err     error
}

// scratch is a writer's memory, which serves one table after another.
type scratch struct {
	// unwritten follows what is in the file.
	unwritten, compressed []byte
	index                 indexBuilder
}

// These are enough for a checkpoint and two merges.
var scratches = make(recycle.Few[scratch], 8)

// Create starts a table, whose number must not be in use. Finish or Abort must follow.
func (s *Set) Create(number uint64, options Options) *Writer {
	return &Writer{set: s, options: options, info: Info{Number: number}, scratch: scratches.Get()}
}

// Size returns the bytes that the packs so far take on the disk.
func (w *Writer) Size() int64 { return w.written + int64(len(w.unwritten)) }

// Keys returns how many hashes were noted.
func (w *Writer) Keys() int { return w.hashes.count }

// Note has the filter admit a hash. Repeats are allowed, but slow unless they come together.
func (w *Writer) Note(hash uint64) { w.hashes.add(hash) }

// Add copies a pack whose items have the keys from first to last. Those must be above all earlier ones.
func (w *Writer) Add(first, last, pack []byte) {
	info := &w.info
	if bytes.Compare(first, last) > 0 || info.Packs > 0 && bytes.Compare(info.Last, first) >= 0 {
		w.err = cmp.Or(w.err, fmt.Errorf("a pack from %q to %q can't follow %q", first, last, info.Last))
	}
	if w.err != nil {
		return
	}
	var low []byte
	if info.Packs++; info.Packs == 1 {
		info.First = bytes.Clone(first)
	} else {
		low = lowBetween(info.Last, first)
	}
	info.Last = append(info.Last[:0], last...)

	offset, start := w.Size(), len(w.unwritten)
	pack, compressed := w.compress(pack)
	w.unwritten = append(codec.AppendBool(codec.AppendBytes(w.unwritten, last), compressed), pack...)
	w.unwritten = seal(w.unwritten, start, info.Number, offset)
	w.index.add(low, offset, len(w.unwritten)-start)
	if len(w.unwritten) >= writeSize {
		// Writes stay aligned, so that the kernel can cache each in one piece.
		w.write(len(w.unwritten) / writeSize * writeSize)
		// Go would leave a writer on its core for 10 ms.
		runtime.Gosched()
	}
}

func (w *Writer) compress(pack []byte) (_ []byte, compressed bool) {
	if w.spared--; !w.options.Compress || w.spared >= 0 {
		return pack, false
	}
	if w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], pack); len(w.compressed) < len(pack)-len(pack)/8 {
		return w.compressed, true
	}
	// A short pack, such as a shard's last, says little of the next.
	if len(pack) > 1<<10 || w.Dictionary != nil && len(pack) > 1<<8 {
		w.spared = sparedPacks
	}
	return pack, false
}

func (w *Writer) write(size int) {
	if w.file == nil && w.err == nil {
		var file vfs.File
		if file, w.err = w.set.fs.Create(w.set.Path(w.info.Number), cmp.Or(w.options.Category, vfs.WriteCategoryUnspecified)); w.err == nil {
			w.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
		}
	}
	if w.err == nil {
		_, w.err = w.file.Write(w.unwritten[:size])
	}
	w.written += int64(size)
	w.unwritten = w.unwritten[:copy(w.unwritten, w.unwritten[size:])]
}

// Finish syncs the file, but not its folder, and opens the table. Without any pack there is no table and no file. Nor is there after an error.
func (w *Writer) Finish() (*Table, error) {
	defer w.Abort()
	if w.info.Packs == 0 || w.err != nil {
		return nil, w.err
	}
	info := &w.info
	info.indexAt = w.Size()
	indexMemory := w.addPart(w.index.appendTo(w.unwritten, w.Dictionary), nil)
	info.filterAt, info.Keys = w.Size(), w.hashes.count
	var filterMemory *memory
	var shared *sieve
	switch {
	case info.Keys > 0 && w.options.Coarse:
		filterMemory = w.addPart(appendFilter[uint8](w.unwritten, &w.hashes, nil, w.options.Rest))
	case info.Keys > 0:
		shared = w.set.sieves.withRoomFor(info.Keys, int(w.set.budget.limit/64))
		filterMemory = w.addPart(appendFilter[uint16](w.unwritten, &w.hashes, shared, w.options.Rest))
	}
	info.Size, info.Last = w.Size(), slices.Clip(info.Last)
	if w.write(len(w.unwritten)); w.err != nil {
		return nil, w.err
	}
	t, file := w.set.Open(*info), w.file
	t.sieve, w.file = shared, nil
	if err := errors.Join(file.Sync(), file.Close(), t.adopt(indexMemory, filterMemory)); err != nil {
		_ = t.Remove() // The caller must cope with files that a crash leaves, and so with this one.
		return nil, err
	}
	return t, nil
}

// addPart takes unwritten with a part at its end, seals the part, and returns a copy of it.
func (w *Writer) addPart(extended []byte, buildErr error) *memory {
	start := len(w.unwritten)
	w.unwritten = seal(extended, start, w.info.Number, w.Size())
	m, err := allocate(int64(len(w.unwritten) - start))
	if w.err = cmp.Or(w.err, buildErr, err); w.err == nil {
		copy(m.bytes, w.unwritten[start:])
	}
	return m
}

// adopt spares a new table the reading of its index and filter.
func (t *Table) adopt(indexMemory, filterMemory *memory) error {
	x, err := t.parseIndex(indexMemory)
	if err != nil {
		return err
	}
	if t.set.budget.keepIndex(t, x); filterMemory == nil {
		return nil
	}
	f, err := t.parseFilter(filterMemory)
	if err == nil {
		t.set.budget.keepFilter(t, f, f.fine != nil)
	}
	return err
}

// Abort gives the table up. It does nothing after Finish.
func (w *Writer) Abort() {
	if w.file != nil {
		_, _ = w.file.Close(), w.set.fs.Remove(w.set.Path(w.info.Number))
	}
	if s := w.scratch; s != nil {
		if s.unwritten = s.unwritten[:0]; cap(s.unwritten) > 4*writeSize {
			s.unwritten = nil // It has grown for a large filter.
		}
		s.index = indexBuilder{entries: s.index.entries[:0], marks: s.index.marks[:0]}
		scratches.Put(s)
	}
	w.hashes.free()
	w.file, w.scratch = nil, nil
}
