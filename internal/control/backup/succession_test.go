package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func TestOnlyABackupThatHasPlainlyStoppedIsToldToRetireItsCluster(t *testing.T) {
	const minute = 60_000_000
	cuts := []archive.Cut{{Time: minute}, {Time: 2 * minute}}
	require.Equal(t, 3*time.Minute, overdueAfter(cuts))
	require.Greater(t, overdueAfter(cuts[:1]), 24*time.Hour, "nothing shows how often it makes cuts")
	require.Equal(t, 3*time.Minute, overdueAfter(append(cuts, archive.Cut{Time: 30 * minute})), "one stall is not its interval")
}

func TestABackupThatMakesACutDuringARestoreStopsItAndGetsNoWord(t *testing.T) {
	const second = 1_000_000
	restored := nodeThatAnswers(t, func(string) any { return admin.Whereabouts{Protocol: peer.Protocol, Cluster: "abc123"} })
	for lastCut, isLeft := range map[uint64]bool{2 * second: false, 3 * second: true, 4 * second: true} {
		to, err := bucket.Open(t.TempDir())
		require.NoError(t, err)
		series := archive.Series{Bucket: to, Cluster: "old", Name: archive.Following}
		for cut := range uint64(3) {
			_, err := series.Commit(t.Context(), archive.Manifest{Cluster: "old", Format: cluster.BaseFormat, Cut: (cut + 1) * second}, second)
			require.NoError(t, err)
		}
		r := restorer{
			RestoreConfig: RestoreConfig{From: to, Replaces: true, Say: func(string) {}}, cluster: restored,
			plan: new(archive.Plan), origin: admin.Origin{Cluster: "old"}, lastCut: lastCut, began: time.Now(),
		}
		require.Equal(t, isLeft, r.checkOldIsGone(t.Context()) == nil, lastCut)
		r.noteReplaced(t.Context())
		words, err := to.List(t.Context(), "old/follow/replaced-by")
		require.NoError(t, err)
		require.Equal(t, isLeft, len(words) > 0, lastCut)
	}
}
