package durable

import "unsafe"

// BlockSize is what the offset, the size and the address of a write that bypasses the cache are multiples of.
const BlockSize = 4096

// Aligned returns memory, less the part before its first block boundary.
func Aligned(memory []byte) []byte {
	return memory[-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%BlockSize : cap(memory)]
}
