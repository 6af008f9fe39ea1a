package node

import (
	"os"
	"runtime/debug"
)

// MinMemory is the smallest budget that a node can keep to.
const MinMemory = 256 << 20

// budget shares out a node's memory, in bytes.
type budget struct {
	// heads and blocks are caches, outside Go's heap unless blocksInHeap.
	heads, blocks int64
	// checkpoint is the store's buffer. Up to three may be in the heap at once.
	checkpoint int64
	heap       int64
}

// splitMemory leaves an eighth for the program itself, the catalog and the kernel's bookkeeping.
func splitMemory(total int64) budget {
	b := budget{
		heads:      total / 8,
		blocks:     total / 8,
		checkpoint: min(total/32, 256<<20),
		heap:       total * 5 / 8,
	}
	if blocksInHeap {
		b.heap += b.blocks
	}
	return b
}

// limitHeap lets garbage pile up, so that collections are rare, but only within the budget.
func (b budget) limitHeap() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.heap)
	}
}
