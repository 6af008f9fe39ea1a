package node

import (
	"os"
	"syscall"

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

// hasOtherNames reports whether a file has another hard link, so that to delete this one would free nothing.
func hasOtherNames(info os.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && info.Mode().IsRegular() && stat.Nlink > 1
}
