// Package hugepage asks Linux to back memory with pages of 2 MiB.
//
// A node's thousands of shards fit in no processor's cache, and nor do the page
// tables behind them. With small pages a miss is therefore several, most of all
// in a virtual machine. Many systems give huge pages only to those who ask.
//
// The first touch of such a page is slow, and in a virtual machine whose host is short
// of memory it can stop a process for seconds. So a node asks only if it is told to.
package hugepage

import (
	"runtime/debug"
	"strings"
	"unsafe"
)

const (
	// Pieces keep each request to the kernel a modest one.
	pieceSize   = 64 << 20
	maxHeapSize = 8 << 30
)

// ForHeap asks for huge pages for the next size bytes of Go's heap, and uses
// none of them. Go has no setting for this. But it keeps the addresses that it
// has once taken, the kernel's advice stays with them, and it fills the lowest first.
func ForHeap(size int64) {
	if !givenOnRequest() {
		return
	}
	pieces := make([]strings.Builder, min(size, maxHeapSize)/pieceSize)
	for i := range pieces {
		// Unlike make, a Builder never clears its memory, which would make it resident.
		pieces[i].Grow(pieceSize)
		pieces[i].WriteByte(0)
		For(unsafe.Slice(unsafe.StringData(pieces[i].String()), pieceSize))
	}
	clear(pieces)
	debug.FreeOSMemory()
}
