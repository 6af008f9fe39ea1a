package archive

import (
	"context"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// A busy bucket has something happen just before the first read from one of its folders.
type busy struct {
	bucket.Bucket
	folder    string
	meanwhile func()
}

func (b busy) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.Contains(name, b.folder) {
		b.meanwhile()
	}
	return b.Bucket.Get(ctx, name)
}

func TestVerifyLeavesOutWhatIsDroppedMeanwhile(t *testing.T) {
	for _, folder := range []string{cutsFolder, dataFolder} {
		s := newScribe(t)
		s.image(0, 4, 5, true)
		s.run(0, 5, 10)
		s.cut(9)
		s.run(0, 6, 20)
		s.cut(19)
		s.needs = s.stamp
		s.image(0, 6, 20, false)
		s.image(1, s.idle-1, 20, false)
		s.run(0, 7, 30)
		s.cut(29)

		pruned := s.Series
		pruned.Bucket = busy{s.Bucket, folder, sync.OnceFunc(func() {
			s.next.KeptFrom = s.needs
			s.run(0, 8, 40)
			s.cut(39)
			require.NoError(t, s.DropBefore(t.Context(), s.needs))
		})}
		holds, err := pruned.Verify(t.Context(), func(int) {})
		require.NoError(t, err)
		require.Equal(t, Holdings{Cuts: 1, From: 29, To: 29, Settings: cluster.Settings{Shards: 2}}, holds)
	}
}

func TestVerifyNamesJustTheTimesThatDoNotRestore(t *testing.T) {
	s := newScribe(t)
	s.image(0, 4, 5, true)
	s.run(0, 5, 10)
	s.cut(9)
	s.image(0, 5, 10, false)
	s.run(0, 6, 20)
	s.cut(19)
	s.image(0, 50, 35, true)
	s.run(0, 51, 40)
	s.cut(39)
	s.run(0, 52, 50)
	s.cut(49)

	holds, err := s.Verify(t.Context(), func(int) {})
	require.NoError(t, err)
	require.Equal(t, Holdings{Cuts: 4, From: 9, To: 49, Gaps: []Gap{{19, 35}}, Settings: cluster.Settings{Shards: 2}}, holds)
	for time := holds.From; time <= holds.To; time++ {
		_, err := s.restore(time)
		require.Equal(t, 19 < time && time < 35, err != nil, "at %d: %v", time, err)
	}
}

func TestADamagedSeriesHidesNoOther(t *testing.T) {
	sound, damaged := newScribe(t), newScribe(t)
	for _, s := range []*scribe{sound, damaged} {
		s.image(0, 4, 5, true)
		s.run(0, 5, 10)
		s.cut(9)
	}
	require.NoError(t, damaged.Bucket.Put(t.Context(), path.Join(damaged.String(), cutsFolder, damaged.next.Parent), []byte("other")))
	p, err := Choose(t.Context(), []Series{damaged.Series, sound.Series}, 7)
	require.NoError(t, err)
	require.Equal(t, sound.Series, p.Series)
}

func TestVerifyFollowsASideLineFromWhereItsImagesBegin(t *testing.T) {
	for _, breaksOff := range []bool{false, true} {
		s := newScribe(t)
		s.image(0, 4, 5, true)
		s.run(0, 5, 10)
		s.cut(9)
		renewed := &Image{ImageHead: feed.ImageHead{Index: 5, Time: 10}, Stamp: s.stamp}
		s.run(0, 6, 20)
		s.cut(19)

		// Its commit seems to fail, so the next manifest has the same parent.
		side := *s
		side.next.Images = []*Image{renewed}
		if !breaksOff {
			side.run(0, 7, 30)
		}
		side.cut(29)
		s.image(0, 6, 20, false)
		s.run(0, 7, 30, 40)
		s.run(1, s.idle, 30)
		s.idle++
		s.cut(39)

		_, err := s.restore(29)
		require.Equal(t, breaksOff, err != nil, err)
		err = s.verify()
		require.Equal(t, breaksOff, err != nil, err)
	}
}
