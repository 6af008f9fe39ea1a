package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// A metered bucket counts what is read from it.
type metered struct {
	bucket.Bucket
	requests, bytes atomic.Int64
}

func (m *metered) count(data []byte, err error) ([]byte, error) {
	m.requests.Add(1)
	m.bytes.Add(int64(len(data)))
	return data, err
}

func (m *metered) Get(ctx context.Context, name string) ([]byte, error) {
	return m.count(m.Bucket.Get(ctx, name))
}

func (m *metered) GetRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	return m.count(m.Bucket.GetRange(ctx, name, offset, size))
}

func TestAllBandsTogetherReadTheLogOnce(t *testing.T) {
	// The manifest only says that the log has this size.
	for _, c := range []struct{ shards, size, bands int }{{100, 1e4, 1}, {100, 2e6, 7}, {100, 1e7, 32}, {3, 1e7, 3}} {
		s, runs := newScribe(t).Series, new(Runs)
		m := Manifest{Cut: 5, Settings: cluster.Settings{Shards: c.shards}, Cursors: make([]feed.Cursor, c.shards)}
		want := map[uint32][]byte{}
		for shard := range uint32(c.shards) {
			want[shard] = make([]byte, 1000)
			_, _ = rand.Read(want[shard])
			runs.Add(&feed.Run{Cursor: feed.Cursor{Shard: shard, Next: 1}, Entries: []feed.Entry{{Time: 4, Data: want[shard]}, {Time: 6, Data: []byte("late")}}}, c.shards)
			m.Images = append(m.Images, &Image{Shard: shard, Stamp: 1, First: true})
		}
		name, err := s.PutRuns(t.Context(), 1, runs)
		require.NoError(t, err)
		m.Log, m.LogBytes = []string{name}, int64(c.size)
		cut, err := s.Commit(t.Context(), m, 1)
		require.NoError(t, err)
		p, err := s.PlanOf(t.Context(), cut)
		require.NoError(t, err)
		require.Equal(t, c.bands, p.Bands())

		meter, got := &metered{Bucket: s.Bucket}, map[uint32][]byte{}
		p.Series.Bucket = meter
		replay := func() (failures error) {
			for band := range p.Bands() {
				failures = errors.Join(failures, p.ReplayBand(t.Context(), band, func(int) {}, func(shard uint32, data []byte) error {
					require.Equal(t, band, p.BandOf(shard))
					got[shard] = append(got[shard], data...)
					return nil
				}))
			}
			return failures
		}
		require.NoError(t, replay())
		require.True(t, maps.EqualFunc(want, got, bytes.Equal))
		require.Less(t, meter.bytes.Load(), int64(runs.Size)*11/10+int64(c.bands)*tableSize)

		sound, err := s.Bucket.Get(t.Context(), s.path(dataFolder, name))
		require.NoError(t, err)
		flipped := func(at int) []byte { return slices.Concat(sound[:at], []byte{sound[at] ^ 1}, sound[at+1:]) }
		for _, content := range [][]byte{flipped(2), flipped(len(sound) / 2), sound[:len(sound)-1], nil} {
			require.NoError(t, s.Bucket.Put(t.Context(), s.path(dataFolder, name), content))
			require.ErrorIs(t, replay(), ErrBroken)
		}
	}
}

func TestAPlanReadsRecapsInPlaceOfMostManifests(t *testing.T) {
	const cuts, every = 60, 9
	s := newScribe(t)
	s.image(0, 0, 5, true)
	var recap Recap
	for i := uint64(1); i <= cuts; i++ {
		if i == 13 || i == 15 {
			s.image(0, i-1, 10*i-10, false)
		}
		s.run(0, i, 10*i)
		if recap.count == every {
			recap.count = recapEvery
		}
		s.next.Recap = recap.Due()
		m, err := s.manifest(t.Context(), s.cut(10*i-1).Name)
		require.NoError(t, err)
		recap.Add(m)
	}
	meter := &metered{Bucket: s.Bucket}
	s.Bucket = meter
	var want []string
	for time := uint64(10); time < 10*cuts; time += 10 {
		if want = append(want, fmt.Sprint(time)); time == 120 || time == 140 {
			want = nil
		}
		meter.requests.Store(0)
		_, err := Choose(t.Context(), []Series{s.Series}, time)
		require.NoError(t, err)
		require.Less(t, meter.requests.Load(), int64(cuts/2))
		s.requireRestores(time, want...)
	}
	require.NoError(t, s.verify())
}
