//go:build !amd64 && !arm64

package prefetch

func lines(start, size uintptr) {}

func ownLines(start, size uintptr) {}
