package hugepage

import (
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"unsafe"
)

const (
	smallSize, hugeSize = 4 << 10, 2 << 20
	// Pieces keep each request to the kernel a modest one.
	pieceSize   = 64 << 20
	maxHeapSize = 8 << 30
	// lead is for how many periods, at its latest speed, the heap should find its pages ready.
	lead = 8
)

// A Heap knows where Go's heap will grow to.
type Heap struct {
	// places are for huge pages, in the order of their use. The heap has size bytes before the first.
	places []uintptr
	size   uint64
	// allocated is Go's count at the last look.
	allocated uint64
	expected  atomic.Uint64
}

// ReserveHeap finds the addresses of the next size bytes of Go's heap, and uses none
// of them. Go keeps the addresses that it has once taken, and fills the lowest first.
func ReserveHeap(size int64) *Heap {
	h := &Heap{}
	if !givenOnRequest() {
		return h
	}
	// A collection amid these pieces would teach Go that the heap grows very fast. It would then begin its next four early.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	h.size, _, _ = readHeap()
	pieces := make([]strings.Builder, min(size, maxHeapSize)/pieceSize)
	for i := range pieces {
		// Unlike make, a Builder never clears its memory, which would make it resident.
		pieces[i].Grow(pieceSize)
		pieces[i].WriteByte(0)
		start := uintptr(unsafe.Pointer(unsafe.StringData(pieces[i].String())))
		for offset := uintptr(0); offset < pieceSize; offset += hugeSize {
			h.places = append(h.places, (start+offset)&^(hugeSize-1))
		}
	}
	clear(pieces)
	debug.FreeOSMemory()
	_, _, h.allocated = readHeap()
	return h
}

// Expect has the pages for a heap of a size made now, and not bit by bit as the heap grows. Any goroutine may call it.
func (h *Heap) Expect(size uint64) { h.expected.Store(size) }

// ahead returns, once each, the places that the heap will soon reach. An idle one has none.
func (h *Heap) ahead() (places []uintptr) {
	size, goal, allocated := readHeap()
	soon := max(min(size+lead*(allocated-h.allocated), goal), h.expected.Load())
	h.allocated = allocated
	count := min(int((max(soon, h.size)-h.size)/hugeSize), len(h.places))
	places, h.places, h.size = h.places[:count], h.places[count:], h.size+uint64(count)*hugeSize
	return places
}

// readHeap returns the memory that the heap holds, its size at the next collection, and all that was ever allocated.
func readHeap() (size, goal, allocated uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, class := range samples[2:] {
		size += class.Value.Uint64()
	}
	return size, samples[0].Value.Uint64(), samples[1].Value.Uint64()
}
