package backup

import (
	"context"
	"fmt"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// A slowBucket takes a while over each object of data.
type slowBucket struct {
	bucket.Bucket
	each time.Duration
}

func (b *slowBucket) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.Contains(name, "/data/") && ctx.Err() == nil {
		time.Sleep(b.each)
	}
	return b.Bucket.Get(ctx, name)
}

// A longSeries has one cut, whose log and image each take two minutes to read back.
type longSeries struct {
	archive.Series
	t          *testing.T
	dir        string
	slow       *slowBucket
	cut        archive.Cut
	log, parts []string
}

func newLongSeries(t *testing.T) *longSeries {
	const stamp, objects = 1e15, 8 * archive.Readers
	dir := t.TempDir()
	folder, err := bucket.Open(dir)
	require.NoError(t, err)
	s := &longSeries{t: t, dir: dir, slow: &slowBucket{folder, 15 * time.Second}}
	s.Series = archive.Series{Bucket: s.slow, Cluster: "c", Name: archive.Following}
	for i := range uint64(objects) {
		var runs archive.Runs
		runs.Add(&feed.Run{Cursor: feed.Cursor{Next: 1 + i}, Entries: []feed.Entry{{Time: stamp + 1 + i, Data: []byte("write")}}}, 1)
		log, err := s.PutRuns(t.Context(), stamp, &runs)
		require.NoError(t, err)
		part, err := s.Put(t.Context(), stamp, fmt.Append(nil, i))
		require.NoError(t, err)
		s.log, s.parts = append(s.log, log), append(s.parts, part)
	}
	s.cut, err = s.Commit(t.Context(), archive.Manifest{
		Cut: stamp + objects - 1, Settings: cluster.Settings{Shards: 1}, Cursors: make([]feed.Cursor, 1),
		Log: s.log, Images: []*archive.Image{{Stamp: stamp, Parts: s.parts}},
	}, stamp)
	require.NoError(t, err)
	_, err = s.Latest(t.Context()) // The shared decoder must not be made within synctest.
	require.NoError(t, err)
	return s
}

func (s *longSeries) flipBit(name string) {
	name = path.Join(s.String(), name)
	data, err := s.slow.Bucket.Get(s.t.Context(), name)
	require.NoError(s.t, err)
	data[len(data)/2] ^= 1
	require.NoError(s.t, s.Bucket.Put(s.t.Context(), name, data))
}

type verdict string

const waits, saves, knowsOfDamage verdict = "waits", "saves", "knows of damage"

// runFor starts a worker's checks, and kills it after a time.
func (s *longSeries) runFor(life time.Duration) verdict {
	worker := &taker{series: s.Series, last: s.cut, unchecked: true}
	synctest.Test(s.t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), life)
		defer cancel()
		require.NoError(t, worker.check(ctx, listing.reads))
		if err := worker.check(ctx, reading.reads); err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
	})
	switch {
	case worker.spoilt != nil || worker.damaged != nil:
		return knowsOfDamage
	case worker.unchecked:
		return waits
	}
	return saves
}

func TestRestartsNeitherHideDamageNorForgetIt(t *testing.T) {
	for _, inLog := range []bool{true, false} {
		s := newLongSeries(t)
		names := s.parts
		if inLog {
			names = s.log
		}
		s.flipBit("data/" + names[len(names)-1])
		for runs := 1; s.runFor(time.Minute+time.Second) != knowsOfDamage; runs++ {
			require.Less(t, runs, 6, "the reading never gets there")
		}
		for range 2 {
			require.Equal(t, knowsOfDamage, s.runFor(time.Second))
		}
	}
}

func TestNoCutIsCalledSavedBeforeAllIsReadBack(t *testing.T) {
	s := newLongSeries(t)
	s.flipBit("data/" + s.parts[len(s.parts)-1])
	require.Equal(t, waits, s.runFor(2*time.Minute))
	require.Equal(t, knowsOfDamage, s.runFor(time.Hour))
}

func TestASoundSeriesIsCalledSavedOnceItIsReadBack(t *testing.T) {
	s := newLongSeries(t)
	require.Equal(t, waits, s.runFor(3*time.Minute))
	require.Equal(t, saves, s.runFor(6*time.Minute), "the rest of that reading, and a whole one")
	s.flipBit("bookmark")
	require.Equal(t, saves, s.runFor(time.Hour))
}

func TestAReadingThatGetsNowhereVouchesForNothing(t *testing.T) {
	s := newLongSeries(t)
	s.flipBit("data/" + s.log[0])
	s.slow.each = time.Hour
	worker := &taker{series: s.Series, last: s.cut, unchecked: true}
	synctest.Test(t, func(t *testing.T) { require.NoError(t, worker.check(t.Context(), reading.reads)) })
	require.True(t, worker.unchecked)
	require.ErrorIs(t, worker.spoilt, archive.ErrBroken)
}
