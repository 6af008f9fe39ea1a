// Package recycle keeps byte buffers for another use. Packets between nodes are a busy node's
// largest allocation, and fresh memory must be zeroed, is in no cache, and brings on the next collection.
package recycle

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Buffers have 1<<n bytes. Smaller ones are cheaper to make than to keep, and larger ones are rare.
const smallest, largest = 10, 20

// A buffer in pools[n] has a capacity of at least 1<<n, which is what lets Get rebuild it from its
// first byte. A pool that held slices would allocate a header at each Put.
var pools [largest + 1]sync.Pool

// Get returns a buffer of the given length, which may hold anything.
func Get(length int) []byte {
	n := bits.Len(uint(length - 1))
	if n < smallest || n > largest {
		return make([]byte, length)
	}
	if first, ok := pools[n].Get().(*byte); ok {
		return unsafe.Slice(first, 1<<n)[:length]
	}
	return make([]byte, length, 1<<n)
}

// Put takes over a buffer, up to its capacity. Nothing may use it afterwards.
// So it must not be a part of anything that lives on, such as an array in a struct.
func Put(buf []byte) {
	if n := bits.Len(uint(cap(buf))) - 1; n >= smallest && n <= largest {
		pools[n].Put(unsafe.SliceData(buf))
	}
}
