package node

import (
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// spaceGauge measures the store, the shared log and the free disk, in the background: a report must not wait for a disk that has stalled.
type spaceGauge struct {
	mu    sync.Mutex
	space cluster.Space
	// lent is the size of the store's files that the long log has too.
	lent      uint64
	at        time.Time
	measuring bool
}

// read returns the last measurement, or zeros, and begins another if that is old. It takes the size of the long log.
func (g *spaceGauge) read(store, log string, longLog uint64) cluster.Space {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.measuring && time.Since(g.at) > timeout.Longest {
		g.measuring = true
		go func() {
			space, lent := measureSpace(store, log), sizeIf([]string{store + "/"}, hasOtherNames)
			g.mu.Lock()
			defer g.mu.Unlock()
			g.space, g.lent, g.at, g.measuring = space, lent, time.Now(), false
		}()
	}
	space := g.space
	if space != (cluster.Space{}) {
		space.Stored += longLog - min(g.lent, longLog)
	}
	return space
}

func measureSpace(store, log string) cluster.Space {
	usage, err := vfs.Default.GetDiskUsage(store)
	if err != nil {
		return cluster.Space{}
	}
	// With a slash at its end, a folder may be a link.
	return cluster.Space{Stored: sizeOf([]string{store + "/"}), Log: sizeOf([]string{log + "/"}), Free: usage.AvailBytes}
}

// roomInterval is how often the core is told what is free. In between, it counts what it logs.
const roomInterval = 100 * time.Millisecond

func (n *Node) followRoom() {
	for {
		if n.running.Load() { // Any sooner, the directory might still be refused untouched.
			_ = n.ballast.fill() // The core counts what it lacks.
		}
		n.room.Store(measureRoom(vfs.Default, n.config.Dir, n.ballast.held()))
		if sleep.For(n.failed, roomInterval) != nil {
			return
		}
	}
}

func measureRoom(disk vfs.FS, dir string, ballast uint64) *core.DiskSpace {
	usage, err := disk.GetDiskUsage(dir)
	if err != nil || usage.TotalBytes == 0 {
		return nil
	}
	// Root too goes by what any user may have, as the rest includes blocks that the file system keeps for itself.
	// Some network file systems call themselves endless.
	return &core.DiskSpace{Size: usage.TotalBytes, Free: min(usage.AvailBytes, math.MaxInt64/2) + ballast, Ballast: ballastFor(usage.TotalBytes)}
}
