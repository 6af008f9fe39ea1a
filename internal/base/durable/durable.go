// Package durable changes files so that a loss of power leaves the old or the new.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sync makes a file durable, or the names in a directory.
func Sync(path string) error { return SyncOn(vfs.Default, path) }

// SyncOn is Sync on a file system that may be a fake, where path must be a directory.
func SyncOn(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// WriteFile replaces the file at path in one step. A path has one writer at a time.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	return Replace(path, mode, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// Replace is WriteFile for content that depends on the new file itself.
func Replace(path string, mode fs.FileMode, write func(*os.File) error) error {
	// Someone may hold a leftover open, and must not get to read a secret through it.
	temp := path + ".new"
	if err := os.Remove(temp); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Chmod(mode), write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(temp, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temp))
	}
	return Sync(filepath.Dir(path))
}
