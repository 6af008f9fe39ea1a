package hugepage

import (
	"context"
	"runtime/metrics"
	"time"
)

const (
	period = 100 * time.Millisecond
	// The heap is kept ready for as much as it took in this many periods.
	periodsAhead = 20
)

// Heap is the part of Go's heap that has huge pages.
type Heap struct {
	// pieces are addresses, in rising order. Pointers would keep the pieces from being used.
	pieces []uintptr
}

// StayAhead keeps the pages resident that the heap is about to grow into, until ctx ends.
// It takes none beyond the size at which the next collection is due, nor beyond what goalFor
// gives for the live heap: just after a collection, Go's goal may be about to be lowered.
func (h Heap) StayAhead(ctx context.Context, goalFor func(live int) int) {
	if len(h.pieces) == 0 {
		return
	}
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	var lead lead
	for gauge := newGauge(); ; {
		from, to := lead.advance(gauge.read(goalFor))
		for at := from; at < to && at/pieceSize < len(h.pieces) && ctx.Err() == nil; at += Size {
			populate(h.pieces[at/pieceSize]+uintptr(at%pieceSize), Size)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// usage is the state of the heap, in bytes.
type usage struct {
	// used is about how far the heap reaches, as Go fills the lowest addresses first.
	used int
	// allocated is all there ever was, and goal is how far it will reach by the next collection.
	allocated, goal int
}

// lead follows how much of the heap is ready.
type lead struct {
	last usage
	// pace is the most that was allocated in a recent period.
	pace  int
	ready int
}

// advance returns the part of the heap to make resident now.
func (l *lead) advance(now usage) (from, to int) {
	if l.last.allocated > 0 {
		l.pace = max(now.allocated-l.last.allocated, l.pace-l.pace/8)
	}
	reached := now.used &^ (Size - 1)
	if now.used < l.last.used {
		// After a collection, Go may give free pages back to the system.
		l.ready = reached
	}
	l.last = now
	from, to = max(l.ready, reached), min(now.used+periodsAhead*l.pace, now.goal)
	l.ready = max(from, (to+Size-1)&^(Size-1))
	return from, l.ready
}

type gauge []metrics.Sample

func newGauge() gauge {
	return gauge{
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
}

func (g gauge) read(goalFor func(live int) int) usage {
	metrics.Read(g)
	value := func(i int) int { return int(g[i].Value.Uint64()) }
	objects, unused, allocated, goal, live := value(0), value(1), value(2), value(3), value(4)
	// What is unused is large only while Go sweeps, and is filled before the heap grows.
	return usage{used: objects + unused, allocated: allocated, goal: min(goal, goalFor(live))}
}
