package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Garbage is left to pile up, so that collections are rare. Go knows only a
// multiple of the live heap, but that fills slowly with the places of the retained
// log, and the node's memory would climb for minutes at five times the pace.
const (
	garbagePerLive  = 4
	collectorPeriod = 250 * time.Millisecond
)

// gcPercent returns the GOGC that lets no more than garbage pile up, unless the live heap is larger still.
func gcPercent(live, garbage int64) int {
	return int(min(max(100*garbage/max(live, 1), 100), 100*garbagePerLive))
}

// limitGarbage steers Go's collector until ctx ends, unless the operator has set GOGC.
func (b budget) limitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(collectorPeriod)
	defer ticker.Stop()
	for percent := 100 * garbagePerLive; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		metrics.Read(live)
		// A new setting stops the world for a moment, but the live heap changes only with a collection.
		if next := gcPercent(int64(live[0].Value.Uint64()), b.garbage); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}
