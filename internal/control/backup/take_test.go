package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func TestTheLogIsReadOftenWhileNewImagesHoldUpTheCut(t *testing.T) {
	taker := &taker{Config: Config{Interval: time.Hour}, saved: 1, shards: []shardState{{wanted: true}}}
	require.Equal(t, time.Hour, taker.pause(0, true, nil))
	require.Less(t, taker.pause(0, false, nil), time.Second)
}

// nodeThatAnswers connects to a node whose answers are those of a function.
func nodeThatAnswers(t *testing.T, answer func(verb string) any) *remote {
	var mu sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		admin.Respond(w, answer(path.Base(r.URL.Path)), nil)
	}))
	t.Cleanup(server.Close)
	r, err := connect(t.Context(), &admin.Client{Addr: server.Listener.Addr().String()})
	require.NoError(t, err)
	t.Cleanup(r.close)
	return r
}

func TestAManifestHasTheClocksAsTheyStandAtItsCut(t *testing.T) {
	view := admin.Whereabouts{Protocol: peer.Protocol, Cluster: "c", Now: 1e15, Settings: cluster.Settings{Shards: 1}}
	later := view
	later.Ahead = 3
	source := nodeThatAnswers(t, func(string) any {
		defer func() { view = later }()
		return view
	})
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	taker, err := newTaker(Config{To: to}, source)
	require.NoError(t, err)
	taker.tokenless, taker.shards[0] = true, shardState{following: true, current: true, reached: 2e15, image: &archive.Image{Stamp: 1e15}}

	_, err = taker.cut(t.Context())
	require.NoError(t, err)
	m, err := taker.series.Latest(t.Context())
	require.NoError(t, err)
	require.Equal(t, later.Ahead, m.Ahead)
}

func TestCutsAfterARestartAreKeptAtOnceAndCalledSavedLater(t *testing.T) {
	source := nodeThatAnswers(t, func(string) any {
		return admin.Whereabouts{Protocol: peer.Protocol, Cluster: "c", Now: 1e15, Settings: cluster.Settings{Shards: 1}}
	})
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	taker, err := newTaker(Config{To: to, Follow: true}, source)
	require.NoError(t, err)
	taker.tokenless, taker.shards[0] = true, shardState{following: true, current: true, reached: 2e15, image: &archive.Image{Stamp: 1e15}}
	isSaved := func() bool {
		taker.shards[0].reached++
		cut, err := taker.cut(t.Context())
		require.NoError(t, err)
		require.True(t, cut)
		return taker.saved == taker.last.Time
	}
	taker.unchecked = true
	require.False(t, isSaved(), "nothing has been read back")
	taker.unchecked = false
	require.True(t, isSaved())
	taker.shards[0].current = false
	require.False(t, isSaved(), "it is catching up")
}

func TestAStandbyThatTakesOverWaitsForItsDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		standby := &taker{Config: Config{Follow: true}, mark: "the leader's", series: archive.Series{Bucket: unlistable{}}}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Hour, cancel)
		require.ErrorIs(t, standby.takeOver(ctx), context.Canceled)
	})
}

func TestAJobIsNotSavedByAManifestThatLacksItsObjects(t *testing.T) {
	s := newLongSeries(t)
	worker := &taker{Config: Config{Job: "night"}, series: s.Series}
	require.NoError(t, s.Bucket.Delete(t.Context(), path.Join(s.String(), "data", s.parts[0])))
	cut, err := worker.jobsCut(t.Context())
	require.ErrorIs(t, err, archive.ErrBroken)
	require.Zero(t, cut)
}

func TestTheFirstCutAfterAnUpgradeKeepsTheOldClustersSkip(t *testing.T) {
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	s := archive.Series{Bucket: to, Cluster: "c", Name: archive.Following}
	m := archive.Manifest{Cut: 2, Settings: cluster.Settings{Shards: 1}, Cursors: make([]feed.Cursor, 1), Images: []*archive.Image{{Stamp: 1}}}
	m.Lag.Skip.Length = 7
	before, err := s.Commit(t.Context(), m, 1)
	require.NoError(t, err)
	after, err := s.Commit(t.Context(), archive.Manifest{Cut: 9, Parent: before.Name, Settings: m.Settings, Cursors: m.Cursors}, 1)
	require.NoError(t, err)
	plan, err := s.Plan(t.Context(), []archive.Cut{before, after}, 3)
	require.NoError(t, err)
	require.Equal(t, m.Lag.Skip, plan.Skip)
}
