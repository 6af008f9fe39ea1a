package node

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/engine/wire"
)

// lanesFor gives a small machine as few lanes as it can use. A larger one gets more than it
// has processors, so that a round's work is shared out evenly among those that happen to be free.
func lanesFor(processors int) int {
	if processors <= 2 {
		return processors
	}
	return min(1<<bits.Len(uint(processors)), wire.Sections)
}

// workers is a pool of goroutines that help the rounds' own with its lanes, but only if they would take long.
//
// A worker must be woken, and then fetches from other processors' caches all that a lane uses
// in every round. That costs about 100 µs. So work is judged by its time, as it goes along.
type workers struct {
	// jobs has room for one for each worker.
	jobs chan func()
	// last is how long the last run's items took, together.
	last time.Duration
}

func newWorkers(count int) *workers {
	w := &workers{jobs: make(chan func(), count)}
	for range count {
		go runAll(w.jobs)
	}
	return w
}

func (w *workers) close() { close(w.jobs) }

// run calls work(0) to work(n-1), with a worker for each share of time that the items look set to take.
// Each goroutine takes the next item as it becomes free. Nobody waits for a worker that never got to start.
func (w *workers) run(n int, share time.Duration, work func(i int)) {
	items := &items{count: n, work: work}
	items.unfinished.Add(n)
	called, expected := 0, w.last
	for {
		before := called
		for ; called < min(int(expected/share), items.left()-1, cap(w.jobs)); called++ {
			items.called.Add(1)
			select {
			case w.jobs <- items.help:
			default:
			}
		}
		if called > before {
			// A worker that was just made ready waits behind this goroutine until some processor is idle, which on a full
			// node is never. So it gets this processor, and this goroutine takes the next that anyone yields.
			runtime.Gosched()
		}
		if !items.doNext() {
			break
		}
		expected = items.expected()
	}
	items.unfinished.Wait()
	w.last = time.Duration(items.spent.Load())
}

// items is the work of one run.
type items struct {
	count       int
	work        func(i int)
	next, spent atomic.Int64
	// called counts the workers.
	called     atomic.Int64
	unfinished sync.WaitGroup
}

func (it *items) left() int { return max(it.count-int(it.next.Load()), 0) }

// expected returns how long the items that are left will take, by those so far. At least one must be done.
func (it *items) expected() time.Duration {
	left := it.left()
	return time.Duration(it.spent.Load()) / time.Duration(it.count-left) * time.Duration(left)
}

func (it *items) doNext() bool {
	i := int(it.next.Add(1)) - 1
	if i >= it.count {
		return false
	}
	began := time.Now()
	it.work(i)
	it.spent.Add(int64(time.Since(began)))
	it.unfinished.Done()
	return true
}

func (it *items) help() {
	if it.called.Load() > 1 {
		// The other workers would wait behind this one. After a yield, each is in the queue that all processors look at.
		runtime.Gosched()
	}
	for it.doNext() {
	}
}
