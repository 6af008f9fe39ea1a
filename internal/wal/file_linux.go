package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCache makes later reads of a synced file come from the disk.
func dropCache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// bypassCache switches a file to direct I/O, where the file system has it.
func bypassCache(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
}

func fallocate(file vfs.File, size int64) error {
	return unix.Fallocate(int(file.Fd()), 0, 0, size)
}
