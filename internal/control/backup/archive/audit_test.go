package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// objects has the next manifest list a part of shard 0's image, and an object of runs.
func (s *scribe) objects() (names [2]string) {
	part, err := s.Put(s.t.Context(), s.stamp, []byte("records"))
	require.NoError(s.t, err)
	s.image(0, 4, 5, true).Parts = []string{part}
	var runs Runs
	runs.Add(&feed.Run{Cursor: feed.Cursor{Next: 5}, Entries: []feed.Entry{{Time: 10, Data: []byte("10")}}}, 2)
	log, err := s.PutRuns(s.t.Context(), s.stamp, &runs)
	require.NoError(s.t, err)
	s.next.Log = append(s.next.Log, log)
	return [2]string{part, log}
}

func (s *scribe) cutShort(name string) {
	stored, err := s.Bucket.Get(s.t.Context(), s.path(dataFolder, name))
	require.NoError(s.t, err)
	require.NoError(s.t, s.Bucket.Put(s.t.Context(), s.path(dataFolder, name), stored[:len(stored)-1]))
}

func TestAListShowsWhatIsCutShort(t *testing.T) {
	s := newScribe(t)
	names := s.objects()
	plan, err := s.PlanOf(t.Context(), s.cut(9))
	require.NoError(t, err)
	var bad []*Image
	audit := func() error {
		return plan.Audit(t.Context(), new(Dates), func(image *Image, _ error) { bad = append(bad, image) })
	}
	require.NoError(t, audit())
	require.Empty(t, bad)
	s.cutShort(names[0])
	require.NoError(t, audit())
	require.Equal(t, plan.Images[:1], bad)
	s.cutShort(names[1])
	require.ErrorIs(t, audit(), ErrBroken)
}

func TestNoCutIsCommittedOntoWhatIsCutShort(t *testing.T) {
	for i := range 2 {
		s := newScribe(t)
		s.cutShort(s.objects()[i])
		s.next.Cut = 9
		_, err := s.Commit(t.Context(), s.next, s.needs)
		require.ErrorIs(t, err, ErrBroken)
	}
}
