package node

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A deleted file's space is freed so much at a time.
	deleteStep = 2 << 20
	// The rest after each step is deleteRest, and shrinks to nothing as the space that waits grows to maxUnfreed.
	deleteRest = 10 * time.Millisecond
	maxUnfreed = 2 << 30
	// ampleSpace is well over the reserves of the store and the long log, so neither acts on space that is about to be freed.
	ampleSpace = 8 << 30
)

// gradualDeletes is the machine's file system, but frees the space of a large file bit by bit, after its name has gone.
// A disk that is told of freed blocks does nothing else meanwhile, and the log's syncs would wait: journal/long-run.md.
type gradualDeletes struct {
	vfs.FS
	unfreed atomic.Int64
	// turn is held for the file that is shrinking.
	turn sync.Mutex
}

// Unwrap implements vfs.FS.
func (d *gradualDeletes) Unwrap() vfs.FS { return d.FS }

// Remove implements vfs.FS.
func (d *gradualDeletes) Remove(name string) error {
	file, size := d.hold(name)
	err := d.FS.Remove(name)
	if file != nil {
		d.unfreed.Add(size)
		go d.free(file, size)
	}
	return err
}

// hold opens a file, unless its space is to be freed at once.
func (d *gradualDeletes) hold(name string) (_ *os.File, size int64) {
	info, err := os.Lstat(name)
	if err != nil || info.Size() <= deleteStep || d.unfreed.Load() >= maxUnfreed {
		return nil, 0
	}
	if disk, err := d.GetDiskUsage(name); err != nil || disk.AvailBytes < ampleSpace {
		return nil, 0
	}
	file, _ := os.OpenFile(name, os.O_WRONLY, 0) // It is nil after an error.
	return file, info.Size()
}

func (d *gradualDeletes) free(file *os.File, size int64) {
	d.turn.Lock()
	defer d.turn.Unlock()
	defer d.unfreed.Add(-size)
	defer file.Close() // That frees whatever is left.
	if !isLastUse(file) {
		return
	}
	for left := (size - 1) / deleteStep * deleteStep; left > 0 && file.Truncate(left) == nil; left -= deleteStep {
		time.Sleep(deleteRest * time.Duration(maxUnfreed-d.unfreed.Load()) / maxUnfreed)
	}
}
