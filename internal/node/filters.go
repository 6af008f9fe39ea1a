package node

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// followFilters lends the heap the memory that the store's filters and indexes do not need, and the reserve if it is cramped.
// It warns when the filters need more than they may have.
func (n *Node) followFilters(ctx context.Context, b budget) {
	var held int64
	var wanted uint64
	var room cramp
	for sleep.For(ctx, time.Second) == nil {
		memory := n.store.Memory()
		live, goal := readLiveAndGoal()
		outside := b.outsideHeap(memory.Mapped, n.store.Converting()) - room.lend(b.reserve, live, goal)
		// A new limit stops the world for a moment.
		if max(outside-held, held-outside) > b.heap/64 {
			held = outside
			b.limitHeap(held)
		}
		// Merges move the need up and down, so only a new height is news.
		if wants := memoryWanted(memory); wants > wanted+wanted/8 {
			wanted = wants
			n.config.Logger.Warn("--memory is too small for the store's filters and indexes, so each cold record and new key costs several reads of the disk",
				"need", humanize.IBytes(uint64(memory.Needed)), "have", humanize.IBytes(uint64(memory.Limit)), "give", fmt.Sprintf("--memory %dMiB", wants>>20))
		}
	}
}

// memoryWanted returns a budget whose share would hold the filters and indexes, and a quarter more. It is 0 if they fit.
func memoryWanted(memory table.Memory) uint64 {
	if memory.Needed <= memory.Limit {
		return 0
	}
	const step = 128 << 20
	total := int64(MinMemory)
	for splitMemory(total).filters < memory.Needed+memory.Needed/4 {
		total += step
	}
	return uint64(total)
}

func (n *Node) collectFilters(m metricSink) {
	memory := n.store.Memory()
	m.gauge("store_filter_bytes_needed", "Memory that the store's filters and indexes take, if all are loaded.", uint64(memory.Needed))
	m.gauge("store_filter_bytes_limit", "Memory that they may take. Beyond it, cold records and new keys cost more reads of the disk.", uint64(memory.Limit))
}
