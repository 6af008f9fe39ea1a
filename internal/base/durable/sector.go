package durable

import (
	"errors"
	"syscall"
)

// BadSector reports whether a read failed because the disk cannot return what it holds. That is how
// a real disk reports damage, more often than by wrong bytes, and no restart cures it. It says nothing of a write's error.
func BadSector(readErr error) bool { return errors.Is(readErr, syscall.EIO) }
