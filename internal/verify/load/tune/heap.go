package tune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/parcelwise/waybill/internal/base/hugepage"
)

const (
	// garbagePerWrite is about what the library and the load allocate for a standard write, or for a read.
	garbagePerWrite = 700
	minRoom         = 128 << 20
	// longestRespite is the most time that is bought with memory. A collection then delays about one write in a thousand.
	longestRespite = 70 * time.Second

	pollGap   = 50 * time.Millisecond
	blockSize = 32 << 20
)

// Heap makes collections rare until undo is called, unless GOGC is set.
//
// A collection walks thousands of connections and their goroutines, which
// stalls the clients for tens of milliseconds, and the cluster gets the blame.
// So the heap gets room for all the garbage of a run, at the given calls a
// second, up to longestRespite and a fifth of the machine's memory.
// With GOGC=400 instead, the generator alone had a p99 of 15 ms. So set that only to save memory:
// journal/load-generator.md.
func Heap(rate float64, run time.Duration) (undo func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	room := minRoom + uint64(min(rate*garbagePerWrite*min(run, longestRespite).Seconds(), float64(machineMemory()/5)))
	// The first collection comes after a second of the load.
	early := min(uint64(rate*garbagePerWrite), room)
	percent := debug.SetGCPercent(-1)
	touch(minRoom + early)
	ballast := touch(room - early)
	runtime.GC()

	stop := make(chan struct{})
	go collect(room, early, ballast, stop)
	return func() {
		close(stop)
		debug.SetGCPercent(percent)
	}
}

// touch takes the heap's page faults now. In a virtual machine they are slow enough to show.
// It asks for huge pages, as each request visits the memory of another of thousands of clients.
func touch(size uint64) (blocks [][]byte) {
	blocks = make([][]byte, size/blockSize)
	var wg sync.WaitGroup
	for b := range blocks {
		wg.Go(func() {
			block := make([]byte, blockSize)
			hugepage.For(block)
			for i := 0; i < len(block); i += os.Getpagesize() {
				block[i] = 1
			}
			blocks[b] = block
		})
	}
	wg.Wait()
	return blocks
}

// collect makes its first collection early, in the warm-up, as the first under load is the slowest. Until
// then it keeps the ballast. The runtime gives back to the system whatever a collection finds unused.
func collect(room, early uint64, ballast [][]byte, stop <-chan struct{}) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for tick := time.Tick(pollGap); ; {
		select {
		case <-tick:
		case <-stop:
			return
		}
		metrics.Read(heap)
		live, all := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		// A live heap that outgrows the room may double, or collections would never end.
		allowed := max(room, live)
		if ballast != nil {
			allowed = early
		}
		if all > live+allowed {
			clear(ballast)
			ballast = nil
			runtime.GC()
		}
	}
}

// machineMemory guesses where there is no /proc.
func machineMemory() uint64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if info, err := proc.Meminfo(); err == nil && info.MemTotalBytes != nil {
			return *info.MemTotalBytes
		}
	}
	return 8 << 30
}
