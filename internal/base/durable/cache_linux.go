package durable

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCache makes later reads of a synced file come from the disk. It leaves a file in memory alone.
func DropCache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// BypassCache switches a file to direct I/O, for which see Aligned. A file system
// without it refuses, as does a file in memory, and the same writes then go through the cache.
func BypassCache(file vfs.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}
