// Package hugepage asks Linux to back memory with pages of 2 MiB.
//
// A node's thousands of shards fit in no processor's cache, and nor do the page
// tables behind them. With small pages a miss is therefore several, most of all
// in a virtual machine. Many systems give huge pages only to those who ask.
//
// The first touch of such a page is slow: 0.2 ms to clear it, and over 4 ms in a
// virtual machine whose host must first find the memory. So pages are made
// resident a little ahead of their use, where no write waits for it.
package hugepage

import (
	"runtime/debug"
	"slices"
	"strings"
	"unsafe"
)

// Size is that of a huge page.
const Size = 2 << 20

const (
	// Pieces keep each request to the kernel a modest one.
	pieceSize   = 64 << 20
	maxHeapSize = 8 << 30
)

// ForHeap asks for huge pages for the next size bytes of Go's heap, and uses
// none of them. Go has no setting for this. But it keeps the addresses that it
// has once taken, the kernel's advice stays with them, and it fills the lowest first.
func ForHeap(size int64) Heap {
	var heap Heap
	if !givenOnRequest() {
		return heap
	}
	pieces := make([]strings.Builder, min(size, maxHeapSize)/pieceSize)
	for i := range pieces {
		// Unlike make, a Builder never clears its memory, which would make it resident.
		pieces[i].Grow(pieceSize)
		pieces[i].WriteByte(0)
		piece := unsafe.Slice(unsafe.StringData(pieces[i].String()), pieceSize)
		For(piece)
		heap.pieces = append(heap.pieces, addressOf(piece))
	}
	slices.Sort(heap.pieces)
	clear(pieces)
	debug.FreeOSMemory()
	return heap
}

// Populate makes memory resident, and leaves its contents as they are.
func Populate(memory []byte) {
	for page := range slices.Chunk(memory, Size) {
		populate(addressOf(page), len(page))
	}
}

func addressOf(memory []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(memory))) }
