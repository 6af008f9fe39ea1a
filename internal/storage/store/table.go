package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWriter writes keys that come in order to as many tables as they need,
// for Pebble to ingest. It keeps its first error for close to return.
type tableWriter struct {
	store   *Store
	sizes   *sizes
	options sstable.WriterOptions
	// A table ends once it has taken limit bytes.
	taken, limit int

	// plainTables, if set, counts down the tables that skip compression because an earlier one hardly shrank.
	plainTables *atomic.Int32
	compressing bool

	table *sstable.Writer
	paths []string
	err   error
}

func (s *Store) newTableWriter(kind byte) *tableWriter {
	w := &tableWriter{store: s, sizes: s.sizes, limit: s.sizes.listTable}
	w.options = s.options.MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
	if kind >= kindHeads {
		w.limit = s.sizes.packTable
	}
	if kind == kindRecords {
		w.options.BlockSize = largeBlock
	}
	return w
}

// largeBlock is for tables that are seldom read. Pebble wakes a goroutine for each block that it writes.
const largeBlock = 16 << 10

// forMerging suits tables that the tidier will soon replace.
func (w *tableWriter) forMerging() {
	w.options.BlockSize, w.options.Compression = largeBlock, sstable.NoCompression
}

// ready reports whether there is a table to take a key and its value.
func (w *tableWriter) ready(key, value []byte) bool {
	if w.taken >= w.limit {
		w.endTable()
	}
	if w.table == nil && w.err == nil {
		w.startTable()
	}
	w.taken += len(key) + len(value)
	return w.err == nil
}

func (w *tableWriter) fail(err error) { w.err = cmp.Or(w.err, err) }

func (w *tableWriter) startTable() {
	s := w.store
	path := s.fs.PathJoin(s.dir, scratchDir, fmt.Sprintf("%d.sst", s.lastTable.Add(1)))
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		w.err = err
		return
	}
	w.paths = append(w.paths, path)
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	options := w.options
	if w.compressing = w.plainTables == nil || w.plainTables.Add(-1) < 0; !w.compressing {
		options.BlockSize, options.Compression = largeBlock, sstable.NoCompression
	}
	w.table = sstable.NewWriter(writable{file}, options)
}

func (w *tableWriter) endTable() {
	if w.table != nil {
		w.fail(w.table.Close())
		if w.plainTables != nil && w.compressing && w.err == nil {
			w.judgeCompression()
		}
	}
	w.table, w.taken = nil, 0
}

// judgeCompression spares the next tables the attempt, if it did little for one that is large enough to tell.
func (w *tableWriter) judgeCompression() {
	const telling, spared = 1 << 20, 31
	w.plainTables.Store(0)
	if meta, err := w.table.Metadata(); err == nil && w.taken >= telling && int(meta.Size) > w.taken-w.taken/16 {
		w.plainTables.Store(spared)
	}
}

// writable is a file for Pebble's writer, which would otherwise add a buffer of its own to the disk's.
type writable struct{ file vfs.File }

func (w writable) Write(p []byte) error {
	_, err := w.file.Write(p)
	return err
}

func (w writable) Finish() error { return errors.Join(w.file.Sync(), w.file.Close()) }

func (w writable) Abort() { _ = w.file.Close() }

func (w *tableWriter) set(key, value []byte) {
	if w.ready(key, value) {
		w.err = w.table.Set(key, value)
	}
}

// extend joins value to what the key already has, if anything. Pebble does that as it reads or compacts.
func (w *tableWriter) extend(key, value []byte) {
	if w.ready(key, value) {
		w.err = w.table.Merge(key, value)
	}
}

func (w *tableWriter) delete(key []byte) {
	if w.ready(key, nil) {
		w.err = w.table.Delete(key)
	}
}

// deleteRange is for whole slots, which are few: Pebble keeps all of a table's deleted ranges
// in one block, however large, and every read of the table reads it. No later key may be in the range.
func (w *tableWriter) deleteRange(start, end []byte) {
	if w.ready(start, end) {
		w.err = w.table.DeleteRange(start, end)
	}
}

// edits are keys that come out of order. One with a nil value is deleted, and one that comes again is left out.
type edits []edit

type edit struct{ key, value []byte }

func (e *edits) add(key, value []byte) { *e = append(*e, edit{key, value}) }

func (e *edits) flush(w *tableWriter) {
	slices.SortFunc(*e, func(a, b edit) int { return bytes.Compare(a.key, b.key) })
	for _, edit := range slices.CompactFunc(*e, func(a, b edit) bool { return bytes.Equal(a.key, b.key) }) {
		if edit.value == nil {
			w.delete(edit.key)
		} else {
			w.set(edit.key, edit.value)
		}
	}
	*e = nil
}

// closeTables syncs the writers' tables and returns their paths. After an error it removes them.
func closeTables(writers ...*tableWriter) (paths []string, err error) {
	// Side by side, the syncs take about as long as one. A simulation needs them in order.
	var ending sync.WaitGroup
	for _, w := range writers {
		if w.table == nil || w.store.simulation != nil {
			w.endTable()
		} else {
			ending.Go(w.endTable)
		}
	}
	ending.Wait()
	for _, w := range writers {
		paths = append(paths, w.paths...)
		err = cmp.Or(err, w.err)
	}
	if err == nil {
		return paths, nil
	}
	for _, path := range paths {
		_ = writers[0].store.fs.Remove(path) // The next Open removes what is left.
	}
	return nil, err
}

// newTableReader reads a table without Pebble's database or its cache. Closing the reader closes the file, and so does an error.
func (s *Store) newTableReader(ctx context.Context, file sstable.ReadableFile) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, s.options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}
