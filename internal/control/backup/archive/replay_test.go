package archive

import (
	"fmt"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// A scribe writes a series of two shards by hand. Shard 1 only keeps up with the time.
type scribe struct {
	Series
	t                  *testing.T
	next               Manifest
	stamp, needs, idle uint64
}

func newScribe(t *testing.T) *scribe {
	b, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	s := &scribe{Series: Series{Bucket: b, Cluster: "c", Name: Following}, t: t, stamp: 1, needs: 1, idle: 2}
	s.next = Manifest{Settings: cluster.Settings{Shards: 2}, Cursors: make([]feed.Cursor, 2)}
	s.image(1, 1, 0, true)
	return s
}

func (s *scribe) image(shard uint32, index, time uint64, first bool) *Image {
	image := &Image{Shard: shard, ImageHead: feed.ImageHead{Index: index, Time: time}, Stamp: s.stamp, Skip: len(s.next.Log), First: first}
	s.next.Images = append(s.next.Images, image)
	return image
}

// run saves entries, each of which holds its time in figures. Time 0 is an empty entry.
func (s *scribe) run(shard uint32, next uint64, times ...uint64) {
	run := feed.Run{Cursor: feed.Cursor{Shard: shard, Next: next}}
	for _, time := range times {
		e := feed.Entry{Time: time}
		if time != 0 {
			e.Data = fmt.Append(nil, time)
		}
		run.Entries = append(run.Entries, e)
	}
	name, err := s.Put(s.t.Context(), s.stamp, run.Append(nil))
	require.NoError(s.t, err)
	s.next.Log = append(s.next.Log, name)
}

func (s *scribe) cut(time uint64) Cut {
	s.run(1, s.idle, time+1)
	s.next.Cut = time
	cut, err := s.Commit(s.t.Context(), s.next, s.needs)
	require.NoError(s.t, err)
	s.stamp, s.idle, s.next.Parent, s.next.Log, s.next.Images = time, s.idle+1, cut.Name, nil, nil
	return cut
}

// restore returns the entries that shard 0 would be given.
func (s *scribe) restore(time uint64) (entries []string, err error) {
	p, err := Choose(s.t.Context(), []Series{s.Series}, time)
	if err != nil {
		return nil, err
	}
	err = p.Replay(s.t.Context(), func(int) {}, func(shard uint32, data []byte) error {
		if shard == 0 {
			entries = append(entries, string(data))
		}
		return nil
	})
	return entries, err
}

func (s *scribe) requireRestores(time uint64, want ...string) {
	s.t.Helper()
	entries, err := s.restore(time)
	require.NoError(s.t, err)
	require.Equal(s.t, want, entries)
}

func (s *scribe) verify() error {
	_, err := s.Verify(s.t.Context(), func(int) {})
	return err
}

func TestAnUndoneHistoryIsNotLaidOverALaterImage(t *testing.T) {
	for name, c := range map[string]struct {
		// cutBetween has a cut hold the undone entries. The other shard's old image keeps them in the plan.
		cutBetween bool
		// imageTime 10 is that of the state at which the histories part.
		imageTime uint64
		of100     bool
		refused   bool
	}{
		"with no cut between":              {imageTime: 100},
		"with a cut between":               {imageTime: 100, cutBetween: true},
		"from the very same state":         {imageTime: 10},
		"1.0.0, with no cut between":       {imageTime: 100, of100: true},
		"1.0.0, with a cut between":        {imageTime: 10, cutBetween: true, of100: true},
		"1.0.0, from the very same state ": {imageTime: 10, of100: true, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScribe(t)
			s.image(0, 4, 5, true)
			s.run(0, 5, 10)
			s.cut(9)
			s.run(0, 6, 20, 30)
			if c.cutBetween {
				s.cut(25)
			}
			if image := s.image(0, 5, c.imageTime, true); c.of100 {
				image.Skip = 0
			}
			s.run(0, 6, 110, 0, 120, 130)
			s.cut(125)
			if c.refused {
				_, err := s.restore(0)
				require.ErrorContains(t, err, "two histories")
				require.ErrorContains(t, s.verify(), "two histories")
				return
			}
			s.requireRestores(0, "110", "120")
			require.NoError(t, s.verify())
		})
	}
}

func TestVerifyFollowsTheLogFromEarlierImagesToo(t *testing.T) {
	s := newScribe(t)
	s.image(0, 4, 5, true)
	s.run(0, 5, 10)
	s.cut(9)
	// The image is of a history that has another sixth entry.
	s.image(0, 6, 15, false)
	s.run(0, 6, 20, 30)
	s.cut(25)
	s.image(0, 7, 30, false)
	s.run(0, 8, 40, 50)
	s.cut(45)

	s.requireRestores(0, "40")
	_, err := s.restore(25)
	require.ErrorContains(t, err, "two histories")
	require.ErrorContains(t, s.verify(), "two histories")
}

func TestAFirstImageMayLieWithinARun(t *testing.T) {
	s := newScribe(t)
	// A try that failed had begun the log.
	s.image(0, 6, 20, true)
	s.run(0, 5, 10, 20, 30, 40)
	s.cut(35)
	s.requireRestores(0, "30")
	require.NoError(t, s.verify())
}

func TestTheLossOfTheLastManifestShows(t *testing.T) {
	s := newScribe(t)
	s.image(0, 4, 5, true)
	s.run(0, 5, 10, 20)
	s.cut(15)
	s.run(0, 7, 30)
	last := s.cut(25)
	require.NoError(t, s.Bucket.Delete(t.Context(), path.Join(s.String(), cutsFolder, last.Name)))

	require.ErrorContains(t, s.verify(), last.Name+" is missing")
	_, err := s.restore(0)
	require.ErrorContains(t, err, Describe(15))
	s.requireRestores(15, "10")
}

func TestNoCutIsCommittedOntoWhatIsGone(t *testing.T) {
	for _, folder := range []string{cutsFolder, dataFolder} {
		s := newScribe(t)
		s.image(0, 4, 5, true)
		s.run(0, 5, 10)
		gone := s.cut(9).Name
		s.run(0, 6, 20)
		if folder == dataFolder {
			gone = s.next.Log[0]
		}
		require.NoError(t, s.Bucket.Delete(t.Context(), path.Join(s.String(), folder, gone)))
		s.next.Cut = 15
		_, err := s.Commit(t.Context(), s.next, 1)
		require.ErrorIs(t, err, ErrBroken)
		cuts, err := s.Cuts(t.Context())
		require.NoError(t, err)
		require.Len(t, cuts, 1)
	}
}
