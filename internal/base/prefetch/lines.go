//go:build amd64 || arm64

package prefetch

// These take plain addresses, which keep nothing alive and which a moving stack may leave stale.
// That is safe only because a prefetch instruction never faults, and reads nothing into the program.

// lines fetches every cache line that the range touches.
func lines(start, size uintptr)

// ownLines also takes them from other processors.
func ownLines(start, size uintptr)
