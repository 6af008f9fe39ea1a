package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache switches a file to direct I/O. A file system without it refuses,
// and the same writes then go through the page cache.
func bypassCache(file vfs.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}
