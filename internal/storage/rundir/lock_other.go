//go:build !linux

package rundir

import (
	"errors"
	"os"
)

func lock(*os.File) error { return errors.ErrUnsupported }

// mayBeLocked cannot tell here. Only clusters for development run on these systems.
func mayBeLocked(*os.File) bool { return false }
