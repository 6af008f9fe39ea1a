package durable

import "errors"

// ErrBadSector marks a read that the disk goes on failing while it serves others. That is how a real disk
// reports damage, more often than by wrong bytes, and no restart cures it. A bare EIO shows less: it may pass.
var ErrBadSector = errors.New("a sector of the disk cannot be read")

// BadSector reports whether a read failed with ErrBadSector.
func BadSector(readErr error) bool { return errors.Is(readErr, ErrBadSector) }
