package store

import (
	"fmt"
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
