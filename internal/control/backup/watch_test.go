package backup

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// An unreadable bucket has all its data, on bad sectors.
type unreadable struct{ bucket.Bucket }

func (b unreadable) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.Contains(name, "/data/") {
		return nil, syscall.EIO
	}
	return b.Bucket.Get(ctx, name)
}

func TestNoCutIsCalledSavedWhileReadingBackFails(t *testing.T) {
	source := nodeThatAnswers(t, func(string) any {
		return admin.Whereabouts{Protocol: peer.Protocol, Cluster: "c", Now: 1e15, Settings: cluster.Settings{Shards: 1}}
	})
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	taker, err := newTaker(Config{To: unreadable{to}, Follow: true}, source)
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
	// The clock in here shows the year 2000, so these checks are long past at the next cut.
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, taker.check(t.Context(), listing.reads))
		require.ErrorIs(t, taker.check(t.Context(), reading.reads), syscall.EIO)
	})
	cut()
	require.Zero(t, taker.saved)
}
