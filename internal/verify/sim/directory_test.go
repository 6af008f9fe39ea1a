package sim

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// logsSetAside counts the logs that a loss of power now would leave in folders that were set aside.
func (s script) logsSetAside(m *machine) (count int) {
	files := m.disk.clone(s.dice, false).files
	names, err := files.List(nodeDir)
	s.NoError(err)
	for _, name := range names {
		if _, err := files.Stat(files.PathJoin(nodeDir, name, "log")); err == nil && strings.HasPrefix(name, "set-aside-") {
			count++
		} else if strings.HasPrefix(name, "set-aside-") {
			s.ErrorIs(err, fs.ErrNotExist)
		}
	}
	return count
}

// Seeds harm only a minority. Beyond that no shard can serve, and no node may say that it does. All that is left must stay.
func TestLastCopiesAreKept(t *testing.T) {
	t.Parallel()
	for seed := range timings {
		result := newWorld(calmShape(3), newDice(seed), nil).play(func(w *world) {
			s := script{world: w, Assertions: require.New(t)}
			s.rest()
			owner, first, second := s.cast()
			s.apply(owner)
			spoilt := [][]*machine{{owner, first, second}, {first, second}}[seed%2]
			// Each later life is empty, and must not push out the first.
			const lives = 4
			for range lives {
				for _, m := range spoilt {
					m.stop(powerCut)
					m.spoilIdentity()
					m.start()
				}
				s.runFor(mendTime / lives)
			}
			for _, m := range s.machines {
				if m.process.core.Ready() == nil {
					s.violate(TrueReadiness, "%v is ready, and its shard has long had no owner", m)
				}
			}
			for _, m := range spoilt {
				if kept := s.logsSetAside(m); kept != lives {
					s.violate(LastCopies, "%v has kept %d of its %d logs", m, kept, lives)
				}
			}
		})
		require.Nil(t, result.Failure, "timing %d: %v", seed, result.Failure)
	}
}

func TestDataSetAsideGoesOnceItIsReplaced(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, _ := s.cast()
		wr := s.apply(owner)
		first.stop(powerCut)
		first.spoilIdentity()
		first.start()
		s.Equal(1, s.logsSetAside(first))
		s.until("it is deleted", func() bool { return s.reached[SetAsideDropped] > 0 })
		s.Zero(s.logsSetAside(first))
		s.replays(first, wr)
	})
}
