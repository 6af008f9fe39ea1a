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
	for name, story := range map[string]struct {
		lastSound uint64
		grows     bool
	}{
		"it grows": {3 * second, true}, "it has stopped": {3 * second, false},
		"its last manifest is damaged": {2 * second, false}, "a single backup has followed": {4 * second, false},
	} {
		to, err := bucket.Open(t.TempDir())
		require.NoError(t, err)
		series := archive.Series{Bucket: to, Cluster: "old", Name: archive.Following}
		cutAt := func(seconds uint64) {
			_, err := series.Commit(t.Context(), archive.Manifest{Cluster: "old", Format: cluster.BaseFormat, Cut: seconds * second}, second)
			require.NoError(t, err)
		}
		for cut := range uint64(3) {
			cutAt(cut + 1)
		}
		r := restorer{
			RestoreConfig: RestoreConfig{From: to, Replaces: true, Say: func(string) {}}, cluster: restored,
			plan: new(archive.Plan), origin: admin.Origin{Cluster: "old"}, lastCut: story.lastSound, began: time.Now(),
		}
		require.NoError(t, r.checkOldIsGone(t.Context()), name)
		if story.grows {
			cutAt(4)
		}
		require.Equal(t, story.grows, r.checkOldIsGone(t.Context()) != nil, name)
		r.noteReplaced(t.Context())
		words, err := to.List(t.Context(), "old/follow/replaced-by")
		require.NoError(t, err)
		require.Equal(t, story.grows, len(words) == 0, name)
	}
}

func TestNoWordIsLeftForABackupThatMayBeBetweenItsCuts(t *testing.T) {
	restored := nodeThatAnswers(t, func(string) any { return admin.Whereabouts{Protocol: peer.Protocol, Cluster: "abc123"} })
	now := time.Now()
	for name, ages := range map[string][]time.Duration{"it makes cuts seldom": {2 * time.Hour, time.Hour}, "nothing shows how often it does": {time.Hour}} {
		to, err := bucket.Open(t.TempDir())
		require.NoError(t, err)
		var said string
		r := restorer{
			RestoreConfig: RestoreConfig{From: to, Replaces: true, Say: func(line string) { said += line }}, cluster: restored,
			plan: new(archive.Plan), origin: admin.Origin{Cluster: "old"}, began: now,
		}
		series := archive.Series{Bucket: to, Cluster: "old", Name: archive.Following}
		for _, age := range ages {
			r.lastCut = uint64(now.Add(-age).UnixMicro())
			_, err := series.Commit(t.Context(), archive.Manifest{Cluster: "old", Format: cluster.BaseFormat, Cut: r.lastCut}, 1)
			require.NoError(t, err)
		}
		r.noteReplaced(t.Context())
		words, err := to.List(t.Context(), "old/follow/replaced-by")
		require.NoError(t, err)
		require.Empty(t, words, name)
		require.Contains(t, said, "not yet overdue", name)
	}
}
