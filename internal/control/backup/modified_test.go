package backup

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// listedSeries returns a series whose worker has listed it once.
func listedSeries(t *testing.T) (*longSeries, *taker) {
	s := newLongSeries(t)
	s.slow.each = 0
	s.date(time.Now().Add(-time.Hour))
	worker := &taker{series: s.Series, last: s.cut}
	require.NoError(t, worker.check(t.Context(), listing.reads))
	return s, worker
}

// date gives all objects of data one time of modification.
func (s *longSeries) date(at time.Time) {
	for _, name := range slices.Concat(s.log, s.parts) {
		require.NoError(s.t, os.Chtimes(filepath.Join(s.dir, s.String(), "data", name), at, at))
	}
}

func TestAListingFindsAnObjectThatWasOverwritten(t *testing.T) {
	s, worker := listedSeries(t)
	s.flipBit("data/" + s.parts[1])
	require.NoError(t, worker.check(t.Context(), listing.reads))
	require.Len(t, worker.damaged, 1)
	require.NoError(t, worker.spoilt)
	s.flipBit("data/" + s.log[1])
	require.NoError(t, worker.check(t.Context(), listing.reads))
	require.ErrorIs(t, worker.spoilt, archive.ErrBroken)
}

type namingBucket struct {
	bucket.Bucket
	got []string
}

func (b *namingBucket) Get(ctx context.Context, name string) ([]byte, error) {
	if filepath.Base(filepath.Dir(name)) == "data" {
		b.got = append(b.got, filepath.Base(name))
	}
	return b.Bucket.Get(ctx, name)
}

func TestNewDatesAloneCostOneReadingInShortSteps(t *testing.T) {
	s, worker := listedSeries(t)
	reads, all := &namingBucket{Bucket: s.Bucket}, slices.Concat(s.log, s.parts)
	worker.series.Bucket = reads
	require.NoError(t, worker.check(t.Context(), listing.reads))
	require.Empty(t, reads.got)
	s.date(time.Now())
	require.NoError(t, worker.check(t.Context(), listing.reads))
	require.Less(t, len(reads.got), len(all)/2)
	for range len(all) / 8 {
		require.NoError(t, worker.check(t.Context(), listing.reads))
	}
	require.ElementsMatch(t, all, reads.got)
	require.Empty(t, worker.damaged)
	require.NoError(t, worker.spoilt)
}
