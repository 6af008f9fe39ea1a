package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Garbage is left to pile up, so that collections are rare. Go knows only a multiple of
// the live heap, but that fills slowly with the places of the retained log, and the node's
// memory would climb for minutes. So a busy node's heap keeps one size, whatever is live in it.
// A node with less to do would take minutes to fill that, and gain nothing once collections are rareEnough.
const (
	// Only a heap with very little in it goes by mostPerLive.
	mostPerLive     = 10
	rareEnough      = 10 * time.Second
	collectorPeriod = 250 * time.Millisecond
	// startPercent is the collector's setting until the node runs.
	startPercent = 400
)

// heapGoal returns the size at which the heap is collected. A small one stays small, and a large one is not marked over and over.
func (b budget) heapGoal(live int) int {
	return min(max(int(b.usualHeap), 2*live), mostPerLive*live)
}

// isOverdue reports whether to collect a heap that is short of its goal.
func isOverdue(size, live int, sinceLast time.Duration) bool {
	return sinceLast >= rareEnough && size > live+live/2
}

// limitGarbage steers Go's collector until ctx ends, unless the operator has set GOGC.
func (b budget) limitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var cycles uint64
	var collectedAt time.Time
	ticker := time.NewTicker(collectorPeriod)
	defer ticker.Stop()
	for percent := startPercent; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		live, size := max(int(samples[0].Value.Uint64()), 1), int(samples[1].Value.Uint64())
		if count := samples[2].Value.Uint64(); count != cycles {
			cycles, collectedAt = count, time.Now()
		}
		// A new setting stops the world for a moment, but the live heap changes only with a collection.
		if next := 100 * (b.heapGoal(live) - live) / live; next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		if isOverdue(size, live, time.Since(collectedAt)) {
			// A lower goal would start one too, but in such a hurry that the rounds would have to help.
			runtime.GC()
		}
	}
}
