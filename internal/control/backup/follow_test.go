package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// Two workers that lead at once can make cuts of one time, and have read the other shards to different places.
func TestALeaderGoesOnFromOneOfTwoCutsOfOneTime(t *testing.T) {
	const start, cut = 1e15, 2e15
	settings := cluster.Settings{Shards: 1}
	source := nodeThatAnswers(t, func(string) any {
		return admin.Whereabouts{Protocol: peer.Protocol, Cluster: "c", Now: start, Settings: settings}
	})
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	worker, err := newTaker(Config{To: to, Follow: true}, source)
	require.NoError(t, err)
	readTo := map[string]uint64{}
	for _, next := range []uint64{5, 9} {
		made, err := worker.series.Commit(t.Context(), archive.Manifest{
			Cluster: "c", Format: cluster.BaseFormat, Settings: settings, Cut: cut,
			Images: []*archive.Image{{Stamp: start, First: true}}, Cursors: []feed.Cursor{{Next: next}},
		}, start)
		require.NoError(t, err)
		readTo[made.Name] = next
	}

	require.NoError(t, worker.resume(t.Context()))
	require.Equal(t, readTo[worker.last.Name], worker.shards[0].cursor.Next)
	worker.shards[0].wanted = true
	require.False(t, worker.fits(&archive.Image{Stamp: cut}), "it may have been begun after the other cut, and before this one")
}
