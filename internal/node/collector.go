package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/parcelwise/waybill/internal/base/hugepage"
)

// Garbage is left to pile up, so that collections are rare. Go knows only a multiple of
// the live heap, but that fills slowly with the places of the retained log, and the node's
// memory would climb for minutes. So a busy node's heap takes one size at once, and keeps it whatever is live in it.
// A node with less to do would take minutes to fill that, and gain nothing once collections are rareEnough.
// journal/collections.md has the measurements.
const (
	// Only a heap with very little in it goes by mostPerLive.
	mostPerLive = 10
	rareEnough  = 10 * time.Second
	// Even a busy node must collect now and then, as only that frees the filters of tables that are gone.
	rareEnoughIfBusy = time.Minute
	collectorPeriod  = 250 * time.Millisecond
	// startPercent is the collector's setting until the node runs.
	startPercent = 400
)

// heapGoal returns the size at which the heap is collected. A small one stays small, and a large one is not marked over and over.
func (b budget) heapGoal(live int) int {
	return min(max(int(b.usualHeap), 2*live), mostPerLive*live)
}

// busyHeapGoal is heapGoal for a busy node, whose heap is not small for long.
func (b budget) busyHeapGoal(live int) int { return max(int(b.busyHeap), 2*live) }

// isOverdue reports whether to collect a heap that is short of its goal.
func isOverdue(size, live int, sinceLast time.Duration) bool {
	return sinceLast >= rareEnough && size > live+live/2
}

// limitGarbage steers Go's collector until ctx ends, unless the operator has set GOGC. Buffered is that of the store.
func (b budget) limitGarbage(ctx context.Context, heap *hugepage.Heap, buffered func() int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var cycles uint64
	var collectedAt time.Time
	writes := inflow{buffered: buffered()}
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
		goal, since := b.heapGoal(live), time.Since(collectedAt)
		overdue := isOverdue(size, live, since)
		if writes.isBusy(buffered(), b.checkpoint) {
			goal, overdue = b.busyHeapGoal(live), overdue && since >= rareEnoughIfBusy
			heap.Expect(uint64(b.busyHeap))
		}
		// A new setting stops the world for a moment, but the live heap changes only with a collection.
		if next := 100 * (goal - live) / live; next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		if overdue {
			// A lower goal would start one too, but in such a hurry that the rounds would have to help.
			runtime.GC()
		}
	}
}

// A cramp is a heap with little room for garbage below its limit. An overload adds to what is live, and the collector then takes
// up to half of the processors, so that the overload never ends: journal/bugs/collector-keeps-an-overload-going.md.
type cramp struct {
	// left counts the calls of lend until the reserve is taken back.
	left int
}

// lend is called once a second, with the collector's figures. It returns by how much the heap's limit is to be raised.
func (c *cramp) lend(reserve, live, goal int64) int64 {
	const lentFor, livePerRoom = 60, 4
	if c.left > 0 {
		c.left, goal = c.left-1, goal-reserve
	}
	if goal-live < live/livePerRoom {
		c.left = lentFor
	}
	if c.left == 0 {
		return 0
	}
	return reserve
}

func readLiveAndGoal() (live, goal int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
}

// A node is busy if it applies half a checkpoint's worth of entries within busyPeriods. All its buffers then grow to their full
// sizes anyway. It counts as busy for busyPeriodsAfter, so that a lull does not shrink its heap.
const (
	busyPeriods      = int(2 * time.Second / collectorPeriod)
	busyPeriodsAfter = int(rareEnoughIfBusy / collectorPeriod)
)

// inflow follows the bytes that a node applies.
type inflow struct {
	buffered int64
	// recent has those of each period, the latest first.
	recent [busyPeriods]int64
	// busyFor counts periods.
	busyFor int
}

// isBusy is called once in each period, with the size of the store's buffer. A checkpoint empties that.
func (f *inflow) isBusy(buffered, checkpoint int64) bool {
	copy(f.recent[1:], f.recent[:])
	if f.recent[0] = buffered; buffered >= f.buffered {
		f.recent[0] -= f.buffered
	}
	f.buffered, f.busyFor = buffered, max(f.busyFor-1, 0)
	var sum int64
	for _, bytes := range f.recent {
		sum += bytes
	}
	if sum >= checkpoint/2 {
		f.busyFor = busyPeriodsAfter
	}
	return f.busyFor > 0
}
