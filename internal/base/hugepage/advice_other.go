//go:build !linux

package hugepage

// For does nothing on this system.
func For([]byte) {}

func givenOnRequest() bool { return false }
