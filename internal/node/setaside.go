package node

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/survey"
)

const (
	// A disk is filling once only this share of it is free.
	reserveShare = 5
	surveyPeriod = time.Second
	// A run that fails sooner than this counts as a start that failed.
	shortRun = time.Minute
)

// dropSetAside deletes the data that was set aside, once the cluster is seen to do without it.
func (n *Node) dropSetAside(ctx context.Context) {
	paths, _ := n.directory.Droppable() // What can't be listed is kept.
	if len(paths) == 0 {
		return
	}
	size := sizeOf(paths)
	for sleep.For(ctx, surveyPeriod) == nil {
		usage, err := vfs.Default.GetDiskUsage(n.config.Dir)
		filling := err == nil && isFilling(usage, size) || len(n.misfits.list(n.mono())) > 0
		// A replica that counts may lack the latest writes. Those must be later than any that were set aside.
		if n.mono() <= timeout.Behind {
			continue
		}
		// Until this node is ready no shard of its is whole, and a survey would be wasted.
		state := n.catalog.State()
		if (filling || n.Ready() == nil) && mayDrop(survey.Take(ctx, n.catalog, &state.Map).CountSeats(state.Seats), filling) {
			if err := n.directory.DropSetAside(); err != nil {
				n.config.Logger.Warn("could not delete data that was set aside", "error", err)
			}
			left, err := n.directory.SetAside()
			n.hasSetAside.Store(len(left) > 0 || err != nil)
			return
		}
	}
}

// makeRoom is for a node that has failed. One that is too short of room to run would never get to dropSetAside.
// It returns the failure, with ErrStarved if another start would free nothing that this one has not.
func (n *Node) makeRoom(ctx context.Context, failure error) error {
	if !isFull(failure) {
		return failure
	}
	// If the disk filled under a running node, no start has tried it yet, and one may need far less than what failed.
	startFailed := !n.running.Load() || n.mono() < shortRun && !n.ballast.wasWhole.Load()
	if paths, _ := n.directory.Droppable(); len(paths) == 0 && startFailed {
		return fmt.Errorf("%w: %w", ErrStarved, failure)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout.Behind+3*surveyPeriod)
	defer cancel()
	n.dropSetAside(ctx)
	return failure
}

// mayDrop waits until every shard is settled again. On a disk that can't hold its data twice that
// would be never, so there a majority of each shard will do: it has all of that shard's writes.
func mayDrop(seen *survey.Survey, filling bool) bool {
	return seen.All(func(shard int) bool {
		return seen.Settled(shard) || filling && seen.Serves(shard) && len(seen.Searching(shard))+len(seen.Harmed(shard)) == 0
	})
}

// isFilling takes the size of what was set aside for about what catching up needs.
func isFilling(disk vfs.DiskUsage, setAside uint64) bool {
	return disk.AvailBytes < min(disk.TotalBytes/reserveShare, setAside)
}

// sizeOf leaves out what it cannot read.
func sizeOf(folders []string) uint64 { return sizeIf(folders, func(fs.FileInfo) bool { return true }) }

func sizeIf(folders []string, counts func(fs.FileInfo) bool) (size uint64) {
	for _, root := range folders {
		_ = filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && counts(info) {
				size += uint64(info.Size())
			}
			return nil
		})
	}
	return size
}
