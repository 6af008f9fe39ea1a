package table

import (
	"cmp"
	"container/list"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// files bounds how many of a Set's files are open. Those that were opened first are closed first.
type files struct {
	limit int

	// mu is taken after a handle's lock.
	mu sync.Mutex
	// open lists *handles.
	open list.List
}

// A handle is a table's file. Whoever uses it holds the lock for reading.
type handle struct {
	sync.RWMutex
	// file and place are nil while the file is not open.
	file   vfs.File
	place  *list.Element
	closed bool
}

// mayOpen leaves most of the process's files for its connections.
func mayOpen() int {
	limit := unix.Rlimit{Cur: 1 << 10}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<22) / 4)
}

func (f *files) add(h *handle) {
	f.mu.Lock()
	var idle []vfs.File
	for next := f.open.Front(); next != nil && f.open.Len() >= f.limit; {
		other := next.Value.(*handle)
		if next = next.Next(); other.TryLock() {
			idle = append(idle, f.take(other))
			other.Unlock()
		}
	}
	h.place = f.open.PushBack(h)
	f.mu.Unlock()
	for _, file := range idle {
		_ = file.Close() // It was only read.
	}
}

func (f *files) take(h *handle) (file vfs.File) {
	f.open.Remove(h.place)
	file, h.file, h.place = h.file, nil, nil
	return file
}

func (f *files) close(h *handle) error {
	if h.file == nil {
		return nil
	}
	f.mu.Lock()
	file := f.take(h)
	f.mu.Unlock()
	return file.Close()
}

// withFile keeps the file open while use runs.
func (t *Table) withFile(use func(vfs.File) error) error {
	for h := &t.handle; ; {
		if h.RLock(); h.file != nil {
			err := use(h.file)
			h.RUnlock()
			return err
		}
		h.RUnlock()
		if err := t.openFile(); err != nil {
			return err
		}
	}
}

func (t *Table) openFile() error {
	h := &t.handle
	h.Lock()
	defer h.Unlock()
	if h.closed {
		return fs.ErrClosed
	}
	if h.file != nil {
		return nil
	}
	file, err := t.set.fs.Open(t.set.Path(t.Number), vfs.RandomReadsOption)
	if err == nil {
		h.file = file
		t.set.files.add(h)
	}
	return err
}

func (t *Table) readAt(buf []byte, offset int64) error {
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
