package table

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func (t *Table) inCache(offset int64, size int) cacheState {
	var stat unix.Cachestat_t
	err := t.withFile(func(file vfs.File) error {
		if file.Fd() == vfs.InvalidFd {
			return unix.EBADF
		}
		return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(size)}, &stat, 0)
	})
	switch pageSize := int64(unix.Getpagesize()); {
	case err != nil:
		return unknown
	case int64(stat.Cache)*pageSize >= offset%pageSize+int64(size):
		return cached
	}
	return uncached
}

// acquireDirect is acquire for reads past the kernel's cache. It returns nil if there can be none, and no release must then follow.
func (t *Table) acquireDirect() vfs.File {
	if t.patch != nil {
		return nil
	}
	if _, err := t.acquire(); err != nil {
		return nil
	}
	h := &t.handle
	h.Lock()
	defer h.Unlock()
	if !h.triedDirect {
		h.direct, h.triedDirect = t.openDirect(), true
	}
	if h.direct == nil {
		t.release()
	}
	return h.direct
}

func (t *Table) openDirect() vfs.File {
	file, err := t.set.fs.Open(t.set.Path(t.Number))
	if err != nil {
		return nil
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		_ = file.Close()
		return nil
	}
	return file
}
