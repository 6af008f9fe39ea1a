package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestACheckpointCommitsNothingIfWhatIsBesideItFails(t *testing.T) {
	disk := newMemDisk()
	s, _ := mustOpen(t, testConfig(disk))
	s.Apply(1, numbered(1, "text"))
	refusal := errors.New("no room")
	finish := s.BeginCheckpoint(state.Checkpoint{ReplayFrom: 7, Beside: func(func(float64)) error { return refusal }})
	require.ErrorIs(t, finish(), refusal)
	_ = s.Close() // It has failed.

	s, found := mustOpen(t, testConfig(disk))
	defer s.Close()
	require.Zero(t, found.ReplayFrom)
}

func TestACheckpointKeepsPaceWithTheWrites(t *testing.T) {
	const size = 64 << 20
	for name, c := range map[string]struct {
		refill, takes time.Duration
		room          int64
	}{
		"busy":          {500 * time.Millisecond, 400 * time.Millisecond, 0},
		"short of room": {1500 * time.Millisecond, 400 * time.Millisecond, size / 3},
		"overloaded":    {50 * time.Millisecond, 40 * time.Millisecond, 0},
		"idle":          {time.Hour, longestCheckpoint, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, frozen := &Store{}, newTape()
			s.active.Store(newTape())
			frozen.size.Store(size)
			began, pause := time.Now(), s.newSchedule(frozen, c.room).follower()
			go func() {
				for sleep.For(t.Context(), time.Millisecond) == nil {
					s.active.Load().size.Store(int64(size * time.Since(began) / c.refill))
				}
			}()
			const steps = 200
			for step := range steps {
				time.Sleep(100 * time.Microsecond)
				pause(float64(step+1) / steps)
			}
			require.InEpsilon(t, c.takes, time.Since(began), 0.1, name)
		})
	}
}

func TestACheckpointThatIsShortOfRoomBuildsItsFiltersWithoutRest(t *testing.T) {
	const size, room = 64 << 20, 16 << 20
	for buffered, rests := range map[int64]time.Duration{room / 2: rest, room: 0} {
		synctest.Test(t, func(t *testing.T) {
			s, frozen := &Store{}, newTape()
			s.active.Store(newTape())
			frozen.size.Store(size)
			s.active.Load().size.Store(buffered)
			began := time.Now()
			s.newSchedule(frozen, room).restIfEarly()
			require.Equal(t, rests, time.Since(began))
		})
	}
}
