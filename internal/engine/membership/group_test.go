package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// Leases give disk 0 for a node that is out of contact.
func TestFounderThatLeftIsOnNoDisk(t *testing.T) {
	layout := &cluster.Map{
		Nodes:    []cluster.Node{{ID: 1, FoundingDisk: 11}, {ID: 2, FoundingDisk: 12}},
		Founding: [][]cluster.NodeID{{1, 2, 3}},
	}
	group := membership.Found(layout, 0)
	inContact := map[cluster.NodeID]cluster.DiskID{1: 11}
	require.False(t, group.HasMajority(func(m membership.Member) bool { return inContact[m.ID.Node()] == m.Disk }))
}

func TestVoterThatFormat5HadSidelinedIsAVoter(t *testing.T) {
	const sidelined = 4
	stored := membership.Group{Members: []membership.Member{{ID: 1<<16 | 1, Disk: 11, Role: sidelined}}, LastSerial: 1}
	r := codec.NewReader(stored.Append(nil))
	group := membership.ReadGroup(&r)
	require.NoError(t, r.Err())
	require.Equal(t, []membership.Member{{ID: 1<<16 | 1, Disk: 11, Role: membership.Voter}}, group.Members)
}
