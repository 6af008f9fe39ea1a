package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

// A refill writes hundreds of files side by side. If each had a megabyte in the disk's queue, a sync of the log would wait
// behind them all. So they share one window, as TCP's packets do: a write enters it, and leaves once the disk has taken it.
// The copies then go as fast as the disk does, whatever that is, and add little to its queue. journal/refill.md has the figures.

// copyWindow is 2 GB a second on a disk that takes 1 ms, and 5 ms of waiting on one that takes 400 MB a second.
const copyWindow = 2 << 20

// A windowedFile is written from front to back, by one goroutine.
type windowedFile struct {
	vfs.File
	window *semaphore.Weighted
	size   int64
	// flushing has the writes that the disk has yet to take.
	flushing sync.WaitGroup
	// failure must be kept for Sync, as the kernel tells of a failed write only once.
	failure atomic.Pointer[error]
}

func (f *windowedFile) Write(p []byte) (int, error) {
	share := min(int64(len(p)), copyWindow)
	_ = f.window.Acquire(context.Background(), share) // It fails only if that ends.
	n, err := f.File.Write(p)
	f.size += int64(n)
	size := f.size
	f.flushing.Go(func() {
		defer f.window.Release(share)
		if err := f.flush(size); err != nil {
			f.failure.CompareAndSwap(nil, &err)
		}
	})
	return n, err
}

// flush calls SyncTo twice, since that waits only for the writes that an earlier call began.
func (f *windowedFile) flush(size int64) error {
	done, err := f.File.SyncTo(size)
	if !done && err == nil {
		_, err = f.File.SyncTo(size)
	}
	return err
}

// SyncTo has nothing to begin.
func (f *windowedFile) SyncTo(int64) (fullSync bool, _ error) { return false, nil }

func (f *windowedFile) Sync() error     { return cmp.Or(f.wait(), f.File.Sync()) }
func (f *windowedFile) SyncData() error { return cmp.Or(f.wait(), f.File.SyncData()) }
func (f *windowedFile) Close() error    { return cmp.Or(f.wait(), f.File.Close()) }

func (f *windowedFile) wait() error {
	f.flushing.Wait()
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
