package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

func TestRecoveryNeedsLeaveUnlessHalfOfTheKeepersDisksAnswer(t *testing.T) {
	keepers := cluster.Keepers{Revision: 7}
	for id := cluster.NodeID(1); id <= 6; id++ {
		keepers.List = append(keepers.List, cluster.Keeper{Node: id, Disk: cluster.DiskID(id)})
	}
	for kept := range len(keepers.List) {
		answers := map[cluster.NodeID]*feed.Held{}
		for i, k := range keepers.List[:5] { // The last was removed.
			answers[k.Node] = &feed.Held{Keepers: keepers, Disk: k.Disk, EndedRuns: []uint64{uint64(k.Disk)}}
			if i >= kept {
				answers[k.Node].Disk += 100
			}
		}
		require.Equal(t, kept < 3, countKeepers(answers).CheckOldMachines() != nil, "%d are left", kept)
	}
}
