package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

func TestRecoveryCountsTheKeepersDisks(t *testing.T) {
	for name, test := range map[string]struct {
		// Of six keepers, so many run on their own disks, and so many on new disks in their own machines.
		kept, replacedInPlace int
		lost, needsLeave      bool
	}{
		"half are left":                 {kept: 3},
		"fewer, on the same machines":   {kept: 2, replacedInPlace: 1, lost: true},
		"most may be running elsewhere": {kept: 1, replacedInPlace: 1, lost: true, needsLeave: true},
	} {
		keepers, answers := cluster.Keepers{Revision: 7}, map[cluster.NodeID]*feed.Held{}
		for i := range 6 {
			keepers.List = append(keepers.List, cluster.Keeper{Node: cluster.NodeID(i + 1), Disk: cluster.DiskID(i + 1)})
		}
		for i, k := range keepers.List {
			held := &feed.Held{Keepers: keepers, Disk: 100 + k.Disk}
			if answers[k.Node] = held; i < test.kept {
				held.Disk = k.Disk
			} else if i < test.kept+test.replacedInPlace {
				held.MachineDisks = []cluster.DiskID{k.Disk}
			}
		}
		found := countKeepers(answers)
		require.Equal(t, test.lost, found.Lost, name)
		require.Equal(t, test.needsLeave, found.CheckOldMachines() != nil, name)
	}
}
