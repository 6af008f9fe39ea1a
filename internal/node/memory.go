package node

import (
	"os"
	"runtime/debug"

	"github.com/parcelwise/waybill/internal/base/cores"
	"github.com/parcelwise/waybill/internal/base/hugepage"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

// MinMemory is the smallest budget that a node can keep to.
const MinMemory = 256 << 20

// fixedMemory is for the program's code, its threads and the catalog's process.
const fixedMemory = 80 << 20

// budget shares out a node's memory, in bytes.
type budget struct {
	// heads and blocks are caches, outside Go's heap unless blocksInHeap. The second is only for a store that is being converted.
	heads, blocks int64
	// checkpoint is the store's buffer. Up to three may be in the heap at once, and as much again for the long log.
	checkpoint int64
	// filters is the most that the store's filters and indexes may take. They lie outside the heap, whose limit falls by what they hold.
	filters int64
	// records is for the completion records of the last few seconds, in the heap.
	records int64
	// unsynced is for entries that wait for the disk. The heap has each up to three times.
	unsynced int64
	// packets is for what peers have sent for the next round. The present one has as much.
	packets int64
	// staging is for snapshots on their way to the disk.
	staging int64
	// heap is the limit on Go's heap, and usualHeap the size that garbage may fill it to.
	heap, usualHeap int64
	// reserve is added to that limit while the heap is cramped. It comes out of the tenth that is otherwise unused.
	reserve int64
	// busyHeap is the size that a busy node's heap takes at once. It grows with the budget only as far as the buffers do.
	busyHeap int64
}

// splitMemory leaves a tenth unused, as Go's limit on its heap is a soft one.
func splitMemory(total int64) budget {
	b := budget{
		// Below 1 GiB the cache gives way, as a busy heap that lacks room is collected without a pause.
		heads:      min(max((total-640<<20)/3, total/32), total/8),
		blocks:     total / 32,
		checkpoint: min(total/32, 256<<20),
		records:    min(total/128, 32<<20),
		unsynced:   min(total/16, int64(new(limit.Table).Of(limit.UnsyncedBytes))),
		packets:    min(total/32, 64<<20),
		staging:    total / 16,
		reserve:    total / 16,
		usualHeap:  total * 2 / 5,
		busyHeap:   min(total, 8<<30) * 2 / 5,
	}
	b.heap = total - total/10 - fixedMemory - b.heads
	b.filters = max(b.heap-b.usualHeap-total/20, total/16)
	return b
}

// outsideHeap returns what the store holds that the heap's limit must leave room for.
func (b budget) outsideHeap(filters int64, converting bool) int64 {
	if converting && !blocksInHeap {
		// Blocks of all sizes come and go, so malloc holds more than the cache does.
		return filters + b.blocks*3/2
	}
	return filters
}

// warmUp shares the cache out as if this node owned half the shards. No share is
// so large that reading it would hold up other shards' calls for long.
func (b budget) warmUp(shards int) owner.WarmUp {
	const busyAfter, largestShare = 16, 256 << 10
	return owner.WarmUp{After: busyAfter, Size: min(2*int(b.heads)/shards, largestShare)}
}

// CallMemory is the part of the heap that calls may hold while they wait.
func (n *Node) CallMemory() int64 { return n.config.Memory / 10 }

// prepareHeap lets garbage pile up, so that collections are rare, but only within the budget.
func (b budget) prepareHeap() *hugepage.Heap {
	heap := hugepage.ReserveHeap(b.usualHeap)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(startPercent)
	}
	b.limitHeap(0)
	return heap
}

func (b budget) limitHeap(outside int64) {
	// GOMEMLIMIT gains no speed, and is unset by default because the limit follows from --memory. Set it only to
	// give the heap another share of that budget: journal/memory.md.
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.heap - outside)
	}
}

func (n *Node) useHugePages(heap *hugepage.Heap) {
	// On a small machine, a burst of that work takes the core that the rounds need.
	short := func() bool { return n.Overloaded() || cores.Count() <= smallMachine }
	if err := hugepage.Collapse(n.failed, heap, short); err != nil {
		n.config.Logger.Info("memory stays in small pages, which costs some CPU", "error", err)
	}
}
