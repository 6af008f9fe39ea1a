package durable

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Discard frees the name of a folder whose content is not needed. If a bad sector keeps
// it from being deleted, what is left stays beside it, so that the sector is not used again.
func Discard(files vfs.FS, dir string) error {
	if err := files.RemoveAll(dir); !errors.Is(err, syscall.EIO) {
		return err
	}
	taken, err := files.List(files.PathDir(dir))
	if err != nil {
		return err
	}
	for number := 1; ; number++ {
		if aside := fmt.Sprint(dir, "-unreadable-", number); !slices.Contains(taken, files.PathBase(aside)) {
			return errors.Join(files.Rename(dir, aside), SyncOn(files, files.PathDir(dir)))
		}
	}
}
