//go:build !linux

package hugepage

// For does nothing on this system.
func For([]byte) {}

func populate(uintptr, int) {}

func givenOnRequest() bool { return false }

func refuse(bool) {}

func isRefused() bool { return true }
