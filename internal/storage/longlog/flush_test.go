package longlog

import (
	"runtime"
	"testing"

	"github.com/parcelwise/waybill/internal/storage/state"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first only empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The test measures the whole heap, so it must not run in parallel.
func TestLoansForAllTracksMakeNoCopyOfTheTapes(t *testing.T) {
	const shards, entries, entrySize = 16 * tracks, 64, 1 << 10
	r := newRig(t, shards)
	for shard := range uint32(shards) {
		for range entries {
			r.apply(shard, 1, entrySize)
		}
	}
	r.NoError(r.checkpoint(func() {
		before := liveHeap()
		for shard := range uint32(tracks) {
			r.Borrow(state.Loan{Shard: shard})
		}
		r.Less(liveHeap()-before, shards*entries*entrySize/3)
	}))
	for shard := range uint32(shards) {
		r.Empty(r.missing(shard, 2, 1<<20))
	}
}
