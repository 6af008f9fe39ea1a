// Package invariants has the means by which tests make races in the storage show.
package invariants

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Delayed returns files whose every operation may first give way to other goroutines, or sleep. A sync sleeps
// for up to longest, and far oftener than the others. The seed fixes the series of delays, but not who draws each.
func Delayed(files vfs.FS, seed uint64, longest time.Duration) vfs.FS {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		draw, delay := random.IntN(64), time.Duration(random.Int64N(int64(longest)+1))
		mu.Unlock()
		switch syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData; {
		case syncs && draw < 32:
			time.Sleep(delay)
		case draw < 4:
			time.Sleep(delay / 2)
		case draw < 16:
			runtime.Gosched()
		}
		return nil
	}))
}
