package directory

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// originOf returns a file's inode number and time of birth, which a rename keeps and
// most copies do not. It is only evidence against a disk, and never for one: a file can be written over
// in place, and a file system may keep no times of birth, and reuse inode numbers.
func originOf(path string) (string, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	return fmt.Sprintf("%d@%d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), nil
}
