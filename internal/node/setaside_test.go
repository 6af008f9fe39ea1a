package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

func TestDataSetAsideGoesEarlyOnlyIfItMustAndMay(t *testing.T) {
	const size, down = 1 << 20, 0
	type disks = []cluster.DiskID
	for name, c := range map[string]struct {
		free, total uint64
		// The owner, if any, is node 1. It calls the shard settled on the disks 1, 2 and 3.
		running, behind    disks
		searching          bool
		ownerless, deleted bool
	}{
		"the shard is whole":          {free: size, total: size, running: disks{1, 2, 3}, deleted: true},
		"a voter is down":             {free: size, total: size, running: disks{1, down, 3}},
		"the disk is filling":         {free: size / 4, total: 2 * size, running: disks{1, 2, 9}, deleted: true},
		"a voter is behind":           {free: size, total: size, running: disks{1, 2, 3}, behind: disks{3}},
		"a store is unchecked":        {free: size, total: size, running: disks{1, 2, 3}, searching: true},
		"the majority has a laggard":  {free: size / 4, total: 2 * size, running: disks{1, 2, 9}, behind: disks{2}},
		"the majority is unchecked":   {free: size / 4, total: 2 * size, running: disks{1, 2, 9}, searching: true},
		"a shard has no owner":        {free: size / 4, total: 2 * size, running: disks{1, 2, 9}, ownerless: true},
		"its owner has yet to notice": {free: size / 4, total: 2 * size, running: disks{1, 8, 9}},
		"there is room for a while":   {free: size / 2, total: 2 * size, running: disks{1, 2, 9}},
		"there is room for the data":  {free: 2 * size, total: 100 * size, running: disks{1, 2, 9}},
	} {
		seen := survey.New(&cluster.Map{Settings: cluster.Settings{Shards: 1}, Placements: make([]cluster.Placement, 1)})
		for i, disk := range c.running {
			report := cluster.Report{Node: cluster.NodeID(i + 1), Disk: disk, Searching: c.searching && i == 1}
			if i == 0 && !c.ownerless {
				report.Owned = []cluster.OwnedShard{{Voters: []cluster.NodeID{1, 2, 3}, Disks: disks{1, 2, 3}, Behind: c.behind, Settled: true}}
			}
			if disk != down {
				seen.Add(report)
			}
		}
		filling := isFilling(vfs.DiskUsage{AvailBytes: c.free, TotalBytes: c.total}, size)
		require.Equal(t, c.deleted, mayDrop(seen, filling), name)
	}
}
