package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func TestARestoreDoesNotTakeTheClusterBackFromALaterOne(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The cluster has what an interrupted run left. One node goes on showing that, after this run has taken over.
	other, issues := cluster.Restore{Source: "old", Cut: 2, First: 4}, 0
	target := nodeThatAnswers(t, func(verb string) any {
		if verb != "issue" {
			return admin.Whereabouts{Protocol: peer.Protocol, Restore: &other, Shards: []admin.ShardWhereabouts{{Placement: []cluster.NodeID{1}}}}
		}
		switch issues++; issues {
		case 2:
			other.First = 7
		case 3:
			cancel()
		}
		return admin.Issued{Generation: uint64(4 + issues)}
	})
	r := &restorer{
		RestoreConfig: RestoreConfig{Say: func(string) {}}, cluster: target, meter: newMeter(),
		origin: admin.Origin{Cluster: "old", Cut: 1}, plan: &archive.Plan{Manifest: new(archive.Manifest), Images: []*archive.Image{{ImageHead: feed.ImageHead{Time: 1}}}},
	}
	crew, leave := join(ctx, "restore", 1, ownDesk())
	defer leave()
	r.crew, r.shards = crew, newShardReader(r.plan, t.TempDir(), func(int) {})
	defer r.shards.close()
	require.ErrorContains(t, r.fill(ctx), "another restore")
	require.Equal(t, uint64(7), target.view().Restore.First, "an earlier run's record stops nothing")
}
