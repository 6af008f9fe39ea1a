package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func applyEvents(s *Store, events ...entry.Event) {
	w := &entry.Write{Key: []byte("key"), Head: []byte("head"), Events: events}
	s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), w))
}

// 1.0.0 could lose a write from a head, and then give out its events' positions again.
// Replicas have their checkpoints, merges and snapshots at different moments, and all must read the same.
func TestTheNewestEventHasAPositionThatWasGivenOutTwice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		config := testConfig(newMemDisk())
		if seed%2 == 1 {
			config.sizes = &defaultSizes
		}
		s, _ := mustOpen(t, config)
		var want []string
		for write := range 60 {
			if random.IntN(2) == 0 {
				want = want[:max(len(want)-1-random.IntN(6), 0)]
			}
			var events []entry.Event
			for range 1 + random.IntN(8) {
				want = append(want, fmt.Sprint(write))
				events = append(events, entry.Event{Field: []byte("field"), Position: uint64(len(want)), Text: fmt.Append(nil, write)})
			}
			applyEvents(s, events...)
			switch random.IntN(10) {
			case 0, 1, 2, 3:
				require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
			case 4:
				require.NoError(t, copyShard(s, 0, state.Summary{}))
			case 5:
				tidyFully(t, s)
			}
			for first := range want {
				last := min(first+1+random.IntN(12), len(want))
				page, err := s.Events(0, "key", "field", uint64(first+1), uint64(last))
				require.NoError(t, err, "seed %d", seed)
				var got []string
				for _, event := range page {
					got = append(got, event.Event)
				}
				require.Equal(t, want[first:last], got, "seed %d, from position %d", seed, first+1)
			}
		}
		require.NoError(t, s.Close())
	}
}

func TestAGapSaysWhereTheHistoryGoesOn(t *testing.T) {
	t.Parallel()
	s, _ := mustOpen(t, testConfig(newMemDisk()))
	defer s.Close()
	positions := []uint64{3, 20, 40, 5000, 6000}
	gap := func(first, last uint64) (gap *state.Gap) {
		_, err := s.Events(0, "key", "field", first, last)
		require.ErrorAs(t, err, &gap)
		return gap
	}
	check := func() {
		first := uint64(1)
		for _, next := range append(positions, math.MaxUint64) {
			for _, last := range []uint64{first, first + 1000} {
				require.Equal(t, &state.Gap{First: first, Next: next}, gap(first, last))
			}
			first = next + 1
		}
		require.Equal(t, &state.Gap{First: 41, Next: 5000}, gap(40, 50))
	}
	for i, position := range positions {
		applyEvents(s, entry.Event{Field: []byte("field"), Position: position}, entry.Event{Field: []byte("other"), Position: position - 1})
		if i == 3 {
			require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		}
	}
	check()
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	check()
}
