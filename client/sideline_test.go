package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// mostOpen keeps count of the most requests that the nodes have held at once.
func (f *fakeCluster) mostOpen() *int {
	most := new(int)
	f.with(func() {
		f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
			if r.Key() != "" {
				*most = max(*most, len(f.waiting)+1)
			}
			return nil
		}
	})
	return most
}

func TestCallsToDeadShardsLeavePlacesForOthers(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config.MaxInFlight = 32
		c, most := f.dial(config), f.mostOpen()
		f.with(func() { f.nodes[1].health, f.nodes[2].health = killed, killed })
		var events []string
		var first, second []*future
		for i := range 100 {
			events = append(events, fmt.Sprint(i))
			first = append(first, issue(t.Context(), c, keyOn(1), events[i]))
			second = append(second, issue(t.Context(), c, keyOn(2), events[i]))
			if i < 40 {
				require.NoError(t, c.GetAsync(t.Context(), keyOn(5), func(*api.Record, error) {}))
			}
		}
		issue(t.Context(), c, key, "a").applied(t)
		time.Sleep(2 * fakePark) // A read holds its place until a node has kept it once.
		for range 100 {
			require.Less(t, issue(t.Context(), c, key, "b").applied(t).took, time.Second)
			time.Sleep(100 * time.Millisecond)
		}

		// A shard that is back need not take turns with those that are not.
		f.with(func() { f.nodes[1].health = healthy })
		began := time.Now()
		for _, w := range first {
			w.applied(t)
		}
		require.Less(t, time.Since(began), 5*fakePark)
		f.with(func() { f.nodes[2].health = healthy })
		for _, w := range second {
			w.applied(t)
		}
		require.Equal(t, events, f.history(keyOn(1)))
		require.Equal(t, events, f.history(keyOn(2)))
		f.with(func() { require.LessOrEqual(t, *most, config.MaxInFlight) })
	})
}

func TestCallsToADeadShardCountAsQueued(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{MaxInFlight: 4, MaxQueued: 4})
		f.with(func() { f.nodes[1].health = killed })
		for range 8 {
			issue(t.Context(), c, keyOn(1), "a")
		}
		time.Sleep(time.Minute)
		require.ErrorIs(t, issue(t.Context(), c, keyOn(1), "b").wait(t), ErrQueueFull)
	})
}

// Shards come and go, and callers give up. No place may be lost, and no write overtake another.
func TestWritesKeepTheirOrderWhileShardsComeAndGo(t *testing.T) {
	for seed := range uint64(20) {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := f.dial(Config{MaxInFlight: 2 + random.IntN(20), Direct: seed%2 == 0})
			var patient []*future
			for i := range 300 {
				if random.IntN(30) == 0 {
					f.with(func() { f.nodes[1+random.IntN(2)].health = []health{healthy, killed}[random.IntN(2)] })
				}
				key, event := keyOn(random.Uint32N(fakeShards)), fmt.Sprintf("%03d", i)
				switch random.IntN(4) {
				case 0:
					require.NoError(t, c.GetAsync(within(t, 20*time.Second), key, func(*api.Record, error) {}))
				case 1:
					issue(within(t, time.Duration(random.IntN(20))*time.Second), c, key, event)
				default:
					patient = append(patient, issue(t.Context(), c, key, event))
				}
				time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			}
			f.with(func() { f.nodes[1].health, f.nodes[2].health = healthy, healthy })
			for _, w := range patient {
				if err := w.wait(t); err != nil {
					requireOnly(t, err, ErrNotSent)
				}
			}
			for shard := range uint32(fakeShards) {
				require.IsIncreasing(t, f.history(keyOn(shard)))
				issue(t.Context(), c, keyOn(shard), "last").applied(t)
			}
		})
	}
}
