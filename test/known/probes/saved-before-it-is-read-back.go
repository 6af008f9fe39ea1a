//go:build ignore

package backup

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// A flipped bucket has a wrong bit in all its data, and calls meanwhile before it gives any.
type flipped struct {
	bucket.Bucket
	meanwhile func()
}

func (b *flipped) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name)
	if err == nil && strings.Contains(name, "/data/") {
		b.meanwhile()
		data[len(data)/2] ^= 1
	}
	return data, err
}

func TestKnownSavedBeforeItIsReadBack(t *testing.T) {
	source := nodeThatAnswers(t, func(string) any {
		return admin.Whereabouts{Protocol: peer.Protocol, Cluster: "c", Now: 1e15, Settings: cluster.Settings{Shards: 1}}
	})
	folder, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	began, begin := context.WithCancel(t.Context())
	arrived, arrive := context.WithCancel(t.Context())
	taker, err := newTaker(Config{To: &flipped{folder, func() { begin(); <-arrived.Done() }}, Follow: true, Say: func(string) {}}, source)
	require.NoError(t, err)
	runs, err := taker.series.PutRuns(t.Context(), 1e15, new(archive.Runs))
	require.NoError(t, err)
	taker.tokenless, taker.unchecked, taker.next.Log = true, true, []string{runs}
	taker.shards[0] = shardState{following: true, current: true, reached: 2e15, newer: &archive.Image{Stamp: 1e15}}
	cut := func() {
		taker.shards[0].reached++
		cut, err := taker.cut(t.Context())
		require.NoError(t, err)
		require.True(t, cut)
	}
	cut()
	require.NoError(t, taker.check(t.Context(), listing.reads))
	read := make(chan error, 1)
	go func() { read <- taker.check(t.Context(), reading.reads); begin() }()
	<-began.Done()
	if os.Getenv("CONTROL") == "" {
		taker.setReadingSince(time.Now().Add(-longestReadBack))
	}
	cut()
	arrive()
	require.NoError(t, <-read)
	require.ErrorIs(t, taker.spoilt, archive.ErrBroken)
	require.Zero(t, taker.saved, "a cut was called saved, and rests on a flipped bit")
}
