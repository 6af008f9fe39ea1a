package table

import (
	"cmp"
	"container/list"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/limit"
)

// files bounds how many of a Set's files are open. Those that were opened first are closed first.
type files struct {
	limit int

	// mu is taken after a handle's lock.
	mu sync.Mutex
	// open lists *handles.
	open list.List
}

// A handle is a table's file.
type handle struct {
	sync.Mutex
	descriptors
	place  *list.Element
	closed bool
	// users keep the file open. The count rises only under the lock.
	users atomic.Int32
}

// descriptors are nil while the file is not open.
type descriptors struct {
	file vfs.File
	// direct passes the kernel's cache by. It stays nil until it is wanted, and where the file system has no such thing.
	direct      vfs.File
	triedDirect bool
}

func (d descriptors) close() error {
	if d.direct == nil {
		return d.file.Close()
	}
	return errors.Join(d.file.Close(), d.direct.Close())
}

// mayOpen returns how many tables may be open. Each can have two descriptors.
func mayOpen() int { return limit.OpenFiles().Tables / 2 }

func (f *files) add(h *handle) {
	f.mu.Lock()
	var idle []descriptors
	for next := f.open.Front(); next != nil && f.open.Len() >= f.limit; {
		other := next.Value.(*handle)
		if next = next.Next(); other.TryLock() {
			if other.users.Load() == 0 {
				idle = append(idle, f.take(other))
			}
			other.Unlock()
		}
	}
	h.place = f.open.PushBack(h)
	f.mu.Unlock()
	for _, d := range idle {
		_ = d.close() // They were only read.
	}
}

func (f *files) take(h *handle) (taken descriptors) {
	f.open.Remove(h.place)
	taken, h.descriptors, h.place = h.descriptors, descriptors{}, nil
	return taken
}

func (f *files) close(h *handle) error {
	if h.file == nil {
		return nil
	}
	f.mu.Lock()
	taken := f.take(h)
	f.mu.Unlock()
	return taken.close()
}

// acquire keeps the file open until release.
func (t *Table) acquire() (vfs.File, error) {
	h := &t.handle
	h.Lock()
	defer h.Unlock()
	if h.closed {
		return nil, fs.ErrClosed
	}
	if h.file == nil {
		file, err := t.set.fs.Open(t.set.Path(t.Number), vfs.RandomReadsOption)
		if err != nil {
			return nil, err
		}
		h.file = file
		t.set.files.add(h)
	}
	h.users.Add(1)
	return h.file, nil
}

func (t *Table) release() { t.handle.users.Add(-1) }

func (t *Table) withFile(use func(vfs.File) error) error {
	file, err := t.acquire()
	if err != nil {
		return err
	}
	defer t.release()
	return use(file)
}

func (t *Table) readAt(buf []byte, offset int64) error {
	if t.patch != nil {
		return t.readPatched(buf, offset)
	}
	return t.readFile(buf, offset)
}

func (t *Table) readFile(buf []byte, offset int64) error {
	return t.withFile(func(file vfs.File) error {
		if n, err := file.ReadAt(buf, offset); n < len(buf) {
			return cmp.Or(err, io.EOF)
		}
		return nil
	})
}

// announce has the kernel start a read. Any error is left for the read itself to meet.
func (t *Table) announce(offset int64, size int) {
	_ = t.withFile(func(file vfs.File) error { return file.Prefetch(offset, int64(size)) })
}
