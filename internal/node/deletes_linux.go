package node

import (
	"os"

	"golang.org/x/sys/unix"
)

// isLastUse reports whether a file surely has no name left, and is open nowhere else.
func isLastUse(file *os.File) bool {
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil || stat.Nlink > 0 {
		return false
	}
	// The kernel gives this lease only to a file's sole user.
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	return err == nil
}
