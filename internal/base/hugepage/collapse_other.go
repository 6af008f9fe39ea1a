//go:build !linux

package hugepage

import (
	"context"
	"errors"
)

// Collapse is not supported on this system.
func Collapse(context.Context, *Heap, func() bool) error { return errors.ErrUnsupported }

// CollapseProgram does nothing on this system.
func CollapseProgram() {}

// For does nothing on this system.
func For([]byte) {}

func givenOnRequest() bool { return false }
