package node

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/directory"
)

// disk is the file system as the node's directory, log and store use it. It watches their reads, which
// may hang while syncs go on. Only single reads tell: a job of many may be long on a sound disk.
type disk struct {
	vfs.FS
	reads   *reads
	sectors *sectors
	written *written
	// window is shared by the files of copies.
	window *semaphore.Weighted
}

// newDisk is for the node's directory at root.
func newDisk(files vfs.FS, root string) disk {
	answers := func() bool { return directory.DiskAnswers(files, root) }
	return disk{files, &reads{}, &sectors{diskAnswers: answers}, &written{}, semaphore.NewWeighted(copyWindow)}
}

// Open implements vfs.FS. It may have to read the folder, and the file's inode.
func (d disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := lookUp(d, name, func() (vfs.File, error) { return d.FS.Open(name, options...) })
	return d.watch(name, file, err)
}

// OpenReadWrite implements vfs.FS.
func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := lookUp(d, name, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
	return d.watch(name, countedFile{file, d.written.counter(name, category)}, err)
}

// Create implements vfs.FS.
func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if category == durable.Copies {
		file = &windowedFile{File: file, window: d.window}
	}
	return d.watch(name, countedFile{file, d.written.counter(name, category)}, err)
}

// Unwrap implements vfs.FS.
func (d disk) Unwrap() vfs.FS { return d.FS }

// List implements vfs.FS. A folder has sectors too.
func (d disk) List(dir string) ([]string, error) {
	return lookUp(d, dir, func() ([]string, error) { return d.FS.List(dir) })
}

// Stat implements vfs.FS.
func (d disk) Stat(name string) (vfs.FileInfo, error) {
	return lookUp(d, name, func() (vfs.FileInfo, error) { return d.FS.Stat(name) })
}

// MkdirAll implements vfs.FS. It is the first to meet the inode of a folder that exists.
func (d disk) MkdirAll(dir string, perm os.FileMode) error {
	if _, err := d.Stat(dir); errors.Is(err, syscall.EIO) {
		return err
	}
	return d.FS.MkdirAll(dir, perm)
}

// lookUp watches a read of the file system's own records about a path.
func lookUp[T any](d disk, path string, read func() (T, error)) (found T, err error) {
	defer d.reads.begin().Add(-1)
	err = d.sectors.read(path, func() (err error) {
		found, err = read()
		return err
	})
	return found, err
}

func (d disk) watch(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{file, name, d.reads, d.sectors}, nil
}

type watchedFile struct {
	vfs.File
	name    string
	reads   *reads
	sectors *sectors
}

func (f watchedFile) Read(p []byte) (n int, err error) {
	defer f.reads.begin().Add(-1)
	err = f.sectors.read(f.name, func() (err error) {
		if n, err = f.File.Read(p); n > 0 {
			return nil // The next read meets the error again.
		}
		return err
	})
	return n, err
}

func (f watchedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	defer f.reads.begin().Add(-1)
	err = f.sectors.read(f.name, func() (err error) {
		n, err = f.File.ReadAt(p, offset)
		return err
	})
	return n, err
}

// Prefetch may wait for the disk too.
func (f watchedFile) Prefetch(offset, length int64) error {
	defer f.reads.begin().Add(-1)
	return f.File.Prefetch(offset, length)
}

// reads counts those under way in two groups, so that none needs a lock or a clock.
// New ones join one group, while wait sees how long the other takes to end.
type reads struct {
	groups [2]atomic.Int32
	joined atomic.Uint32
	// waited is for how long the other group had taken no reads, at askedAt.
	waited, askedAt time.Duration
}

// begin returns the count that the read must lower when it ends.
func (r *reads) begin() *atomic.Int32 {
	group := &r.groups[r.joined.Load()%2]
	group.Add(1)
	return group
}

// watch is for reads that pass the file system's interface by.
func (r *reads) watch(wait func()) {
	defer r.begin().Add(-1)
	wait()
}

// wait returns how long some read has been under way, at least. It has one caller, who calls it often.
func (r *reads) wait(now time.Duration) time.Duration {
	// A pause of the whole process is not the disk's fault.
	r.waited, r.askedAt = r.waited+min(now-r.askedAt, timeout.Contact/timeout.Multiple), now
	if r.groups[(r.joined.Load()+1)%2].Load() == 0 {
		r.joined.Add(1)
		r.waited = 0
	}
	return r.waited
}
