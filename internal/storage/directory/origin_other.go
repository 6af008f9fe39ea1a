//go:build !linux

package directory

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// originOf returns a file's inode number, which a rename keeps and a copy seldom does.
func originOf(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprint(stat.Ino), nil
}
