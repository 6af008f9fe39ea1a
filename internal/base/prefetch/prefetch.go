// Package prefetch asks the processor for memory that will soon be needed.
//
// A load that misses the caches waits 150 to 200 ns, and code that follows pointers
// has one such wait after another. A prefetch does not wait, so twenty overlap.
// It is only a hint: it changes nothing, and any address will do. Only All is more than a hint.
package prefetch

import "unsafe"

// Object fetches what p points at.
func Object[T any](p *T) {
	if p != nil {
		From(p, unsafe.Sizeof(*p))
	}
}

// ObjectToChange is Object for what is about to be overwritten, and may lie in other processors' caches.
func ObjectToChange[T any](p *T) { ownLines(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// From fetches so many bytes, starting at p.
func From[T any](p *T, size uintptr) { lines(uintptr(unsafe.Pointer(p)), size) }

// Around fetches some bytes before p, and some from there on, in order to change them.
func Around[T any](p *T, before, from uintptr) {
	ownLines(uintptr(unsafe.Pointer(p))-before, before+from)
}

// Between fetches from a struct or one of its fields, up to a later field.
func Between[A, B any](from *A, to *B) {
	start := uintptr(unsafe.Pointer(from))
	lines(start, uintptr(unsafe.Pointer(to))-start)
}

// maxSlice is where the processor's own prefetcher has taken over.
const maxSlice = 512

// Slice fetches the first elements of s.
func Slice[T any](s []T) {
	var element T
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(s))), min(uintptr(len(s))*unsafe.Sizeof(element), maxSlice))
}

// All fetches the whole of a table that is about to be read in no order, and waits for most of it. It reads the table,
// since a processor drops over half of a long run of hints: journal/cpu-of-format-9.md. The sum only keeps the compiler from leaving the reads out.
//
//go:noinline
func All[T any](table []T) (sum byte) {
	var element T
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(table))), uintptr(len(table))*unsafe.Sizeof(element))
	for i := 0; i < len(bytes); i += lineSize {
		sum += bytes[i]
	}
	return sum
}

const lineSize = 64

// After fetches so many of the bytes that will next be appended to buf.
func After(buf []byte, size uintptr) {
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(buf)))+uintptr(len(buf)), size)
}

// Next fetches the place of the next element that is appended to s.
func Next[T any](s []T) {
	var element T
	size := unsafe.Sizeof(element)
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(s)))+uintptr(len(s))*size, size)
}
