package backup

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// An unreadable bucket fails to read the objects that have some text in their names.
type unreadable struct {
	bucket.Bucket
	text string
	err  error
}

func (b *unreadable) Get(ctx context.Context, name string) ([]byte, error) {
	if b.err != nil && strings.Contains(name, b.text) {
		return nil, b.err
	}
	return b.Bucket.Get(ctx, name)
}

func TestNoCutIsCalledSavedWhileReadingBackFails(t *testing.T) {
	for _, justStarted := range []bool{true, false} {
		source := nodeThatAnswers(t, func(string) any {
			return admin.Whereabouts{Protocol: peer.Protocol, Cluster: "c", Now: 1e15, Settings: cluster.Settings{Shards: 1}}
		})
		folder, err := bucket.Open(t.TempDir())
		require.NoError(t, err)
		to := &unreadable{folder, "/data/", syscall.EACCES}
		taker, err := newTaker(Config{To: to, Follow: true}, source)
		require.NoError(t, err)
		runs, err := taker.series.PutRuns(t.Context(), 1e15, new(archive.Runs))
		require.NoError(t, err)
		taker.tokenless, taker.unchecked, taker.next.Log = true, justStarted, []string{runs}
		taker.shards[0] = shardState{following: true, current: true, reached: 2e15, newer: &archive.Image{Stamp: 1e15}}
		cut := func() {
			taker.shards[0].reached++
			cut, err := taker.cut(t.Context())
			require.NoError(t, err)
			require.True(t, cut)
		}
		cut()
		taker.saved = 0
		require.NoError(t, taker.check(t.Context(), listing.reads))
		require.ErrorIs(t, taker.check(t.Context(), reading.reads), to.err)
		require.NoError(t, taker.check(t.Context(), listing.reads))
		cut()
		require.Zero(t, taker.saved)
	}
}

func TestAnObjectThatAloneCannotBeReadIsDamaged(t *testing.T) {
	s := newLongSeries(t)
	folder := s.slow.Bucket
	for text, want := range map[string]verdict{
		s.parts[20]: knowsOfDamage, s.log[20]: knowsOfDamage, "cuts/": knowsOfDamage, "bookmark": saves,
	} {
		require.NoError(t, s.PutBookmark(t.Context(), new(archive.Bookmark)))
		s.slow.Bucket = &unreadable{folder, text, syscall.EIO}
		require.Equal(t, want, s.runFor(time.Hour), text)
	}
}

func TestAnOutageIsNoDamage(t *testing.T) {
	s := newLongSeries(t)
	away := &unreadable{s.slow.Bucket, "", syscall.EIO}
	s.Bucket = away
	worker := &taker{series: s.Series, last: s.cut}
	require.ErrorIs(t, worker.check(t.Context(), reading.reads), syscall.EIO)
	require.True(t, worker.stuck)
	away.err = nil
	require.NoError(t, worker.check(t.Context(), reading.reads))
	require.False(t, worker.stuck)
	require.NoError(t, worker.spoilt)
	require.Empty(t, worker.damaged)
}
