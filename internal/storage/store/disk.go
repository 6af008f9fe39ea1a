package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
)

const (
	// bytesPerSync keeps the dirty pages few, so that the log's fsync never queues behind a whole table.
	bytesPerSync = 512 << 10
	// tableWriteSize is about a millisecond's work for a checkpoint or a compaction.
	tableWriteSize = 256 << 10
	// compactionWrites is how Pebble marks the tables that its compactions write.
	compactionWrites vfs.DiskWriteCategory = "pebble-compaction"
)

// disk is the file system as the store and its Pebble use it.
type disk struct {
	vfs.FS
	failure   *failure
	sublevels *atomic.Int32
}

// Create implements vfs.FS.
func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(d.PathBase(name), "marker.") {
		// Pebble names a new manifest in a marker, and syncs the directory only after both.
		// A loss of power could keep the marker and not the manifest, which would look like damage.
		if err := durable.SyncOn(d.FS, d.PathDir(name)); err != nil {
			return nil, err
		}
	}
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	buffer := tableBuffers.Get().(*bufio.Writer)
	buffer.Reset(yieldingWriter{file})
	table := &tableFile{file, buffer}
	if category == compactionWrites {
		return &compactedFile{table, pacer{time.Now()}, d.sublevels}, nil
	}
	return table, nil
}

// Open implements vfs.FS.
func (d disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file}, nil
}

// OpenDir implements vfs.FS.
func (d disk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return directory{dir, d.failure}, nil
}

// Unwrap implements vfs.FS.
func (d disk) Unwrap() vfs.FS { return d.FS }

// readOnlyFile reports a bad sector as Pebble does a failed checksum, so that whoever meets one treats both alike.
type readOnlyFile struct{ vfs.File }

func (f readOnlyFile) Read(p []byte) (int, error) { return asCorruption(f.File.Read(p)) }

func (f readOnlyFile) ReadAt(p []byte, offset int64) (int, error) {
	return asCorruption(f.File.ReadAt(p, offset))
}

func asCorruption(n int, err error) (int, error) {
	if durable.BadSector(err) {
		err = fmt.Errorf("%w: %v", pebble.ErrCorruption, err)
	}
	return n, err
}

// directory halts the store if a sync fails, where Pebble would panic.
type directory struct {
	vfs.File
	failure *failure
}

func (d directory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.failure.halt(fmt.Errorf("syncing a directory: %w", err))
	}
	return nil
}

// tableFile gathers Pebble's writes, which would be a system call for each block.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableWriteSize) }}

func (f *tableFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }

func (f *tableFile) Sync() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *tableFile) SyncData() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return f.File.SyncData()
}

// SyncTo leaves what is buffered. Writes then stay aligned, and the kernel can cache each in one piece.
func (f *tableFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *tableFile) Close() error {
	err := f.buffer.Flush()
	tableBuffers.Put(f.buffer)
	f.buffer = nil
	return errors.Join(err, f.File.Close())
}

// compactedFile makes a compaction rest as it writes, but less as sublevels pile up.
type compactedFile struct {
	*tableFile
	pace      pacer
	sublevels *atomic.Int32
}

func (f *compactedFile) Write(p []byte) (int, error) {
	if f.pace.due() {
		f.pace.rest(int(f.sublevels.Load()-compactAtSublevels) / 3)
	}
	return f.tableFile.Write(p)
}

// yieldingWriter lets other goroutines run. Go would leave a table's writer on its core for 10 ms.
type yieldingWriter struct{ io.Writer }

func (w yieldingWriter) Write(p []byte) (int, error) {
	runtime.Gosched()
	return w.Writer.Write(p)
}
