//go:build amd64 || arm64

package prefetch

// lines fetches every cache line that the range touches.
func lines(start, size uintptr)

// ownLines also takes them from other processors.
func ownLines(start, size uintptr)
