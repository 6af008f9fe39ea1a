package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Garbage is left to pile up, so that collections are rare. Go would allow a
// multiple of the live heap, but that fills slowly with the places of the retained
// log, and the node's memory would climb for minutes at five times the pace.
const (
	garbagePerLive = 4
	// garbageTime is the least time between collections, as far as garbagePerLive and the budget allow.
	garbageTime     = 4 * time.Second
	collectorPeriod = 250 * time.Millisecond
)

// collector sets how much garbage may pile up between two collections.
type collector struct {
	// usual is the most that the live heap alone calls for, in bytes.
	usual float64
	// recent is about what was allocated in the last garbageTime, and total all there ever was.
	recent, total float64
	percent       int
}

// observe takes the heap's sizes once a period, and returns a new GOGC if one is due.
func (c *collector) observe(live, allocated float64) (percent int, changed bool) {
	c.recent += allocated - c.total - c.recent*collectorPeriod.Seconds()/garbageTime.Seconds()
	c.total = allocated
	live = max(live, 1<<20)
	room := max(min(garbagePerLive*live, c.usual), c.recent)
	percent = min(max(int(100*room/live), 100), 100*garbagePerLive)

	// Each change stops the world for a moment, so small ones are not made.
	if 20*max(percent-c.percent, c.percent-percent) <= c.percent {
		return c.percent, false
	}
	c.percent = percent
	return percent, true
}

// collectWithin steers Go's collector for a node's budget until ctx ends, unless the operator has set GOGC.
func collectWithin(ctx context.Context, memory int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	c := collector{usual: float64(memory) / 4}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	ticker := time.NewTicker(collectorPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		metrics.Read(heap)
		if percent, changed := c.observe(float64(heap[0].Value.Uint64()), float64(heap[1].Value.Uint64())); changed {
			debug.SetGCPercent(percent)
		}
	}
}
