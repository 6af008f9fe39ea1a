package rundir

import (
	"os"

	"golang.org/x/sys/unix"
)

// lock takes a shared lock that belongs to the open file, so that a mapping of the file keeps it.
func lock(file *os.File) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
}

// mayBeLocked takes no lock itself, as all the nodes of a machine may look at once.
func mayBeLocked(file *os.File) bool {
	query := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &query) != nil || query.Type != unix.F_UNLCK
}
