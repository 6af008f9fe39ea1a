package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Garbage is left to pile up, so that collections are rare. Go knows only a multiple of
// the live heap, but that fills slowly with the places of the retained log, and the node's
// memory would climb for minutes. So a busy node's heap keeps one size, whatever is live in it.
// A node with less to do would take minutes to fill that, and gain nothing once collections are rareEnough.
const (
	garbagePerLive  = 4
	rareEnough      = 10 * time.Second
	collectorPeriod = 250 * time.Millisecond
)

// heapGoal returns the size at which the heap is collected. A small one stays small, and a large one is not marked over and over.
func (b budget) heapGoal(live int, sinceLast time.Duration) int {
	if sinceLast >= rareEnough {
		return live + live/2
	}
	return min(max(int(b.usualHeap), 2*live), (1+garbagePerLive)*live)
}

// limitGarbage steers Go's collector until ctx ends, unless the operator has set GOGC.
func (b budget) limitGarbage(ctx context.Context) {
	// GOGC is unset by default, since with a fixed ratio a node's memory climbs for minutes. A high one gave no
	// better p99. Set it only to compare with Go's own way: journal/storms.md and journal/speed.md.
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var cycles uint64
	var collectedAt time.Time
	ticker := time.NewTicker(collectorPeriod)
	defer ticker.Stop()
	for percent := 100 * garbagePerLive; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		if count := samples[1].Value.Uint64(); count != cycles {
			cycles, collectedAt = count, time.Now()
		}
		// A new setting stops the world for a moment, but the live heap changes only with a collection.
		size := max(int(samples[0].Value.Uint64()), 1)
		if next := 100 * (b.heapGoal(size, time.Since(collectedAt)) - size) / size; next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}
