// Package prefetch asks the processor for memory that will be needed soon.
package prefetch

import "unsafe"

// maxSize bounds one request. The processor follows a longer run by itself.
const maxSize = 1 << 10

// Value asks for *p, which may be nil.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice asks for the start of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), maxSize))
	}
}

// Room asks for the memory that the next few appends to s will write.
func Room[T any](s []T, count int) { Slice(s[len(s):min(len(s)+count, cap(s))]) }

//go:noescape
func lines(start unsafe.Pointer, size uintptr)
