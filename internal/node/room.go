package node

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/survey"
)

const (
	// A disk is filling once only this share of it is free.
	reserveShare = 5
	roomPeriod   = time.Second
)

// makeRoom lets a node catch up on a disk that can't hold its data twice.
func (n *Node) makeRoom(ctx context.Context) {
	usage := func() (vfs.DiskUsage, error) { return vfs.Default.GetDiskUsage(n.directory.root) }
	allOwned := func() bool { return survey.Take(ctx, n.catalog, n.catalog.Map()).Ownerless() == 0 }
	n.directory.makeRoom(ctx, usage, allOwned)
}

// makeRoom deletes what was set aside before the node has caught up, if the disk is filling. It
// does so only while every shard has an owner, and so a majority that holds all of its writes.
func (d *directory) makeRoom(ctx context.Context, usage func() (vfs.DiskUsage, error), allOwned func() bool) {
	size := d.sizeSetAside()
	for len(d.listSetAside()) > 0 {
		disk, err := usage()
		if err == nil && disk.AvailBytes < min(disk.TotalBytes/reserveShare, size) && allOwned() {
			d.logger.Warn("deleting the data that was set aside, as the disk is filling and every shard has an owner")
			d.dropSetAside()
			return
		}
		if sleep.For(ctx, roomPeriod) != nil {
			return
		}
	}
}

// sizeSetAside is also about what catching up will take. It leaves out what it cannot read.
func (d *directory) sizeSetAside() (size uint64) {
	for _, root := range d.listSetAside() {
		_ = filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				size += uint64(info.Size())
			}
			return nil
		})
	}
	return size
}
