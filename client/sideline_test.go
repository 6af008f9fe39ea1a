package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// mostOpen keeps count of the most requests that the nodes have held at once.
// A scanner that moves to another node hangs up on the first, so what that still holds doesn't count.
func (f *fakeCluster) mostOpen() *int {
	most := new(int)
	f.with(func() {
		f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
			if r.Key() != "" {
				open := 1
				for _, c := range f.waiting {
					// A pipe refuses this as soon as its other end is closed.
					if c.conn.SetWriteDeadline(time.Time{}) == nil {
						open++
					}
				}
				*most = max(*most, open)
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

func ignore(*api.Record, error) {}

func TestCallsWhoseRefusalsLastLeavePlacesForOthers(t *testing.T) {
	for _, cause := range []api.Cause{api.Cause_RESTORING, api.Cause_QUEUE_FULL} {
		inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
			config.MaxInFlight = 32
			c := f.dial(config)
			f.refuse(cause, func(_ *fakeNode, w *api.WriteRequest) bool { return eventOf(w) == "0" })
			var events []string
			var held []*future
			for i := range 100 {
				events = append(events, fmt.Sprint(i))
				held = append(held, issue(t.Context(), c, keyOn(1), events[i]))
			}
			time.Sleep(fakeHold)
			for range 100 {
				require.Less(t, issue(t.Context(), c, key, "a").applied(t).took, 100*time.Millisecond)
				time.Sleep(100 * time.Millisecond)
			}
			f.with(func() { f.answer = nil })
			for _, w := range held {
				w.applied(t)
			}
			require.Equal(t, events, f.history(keyOn(1)))
		})
	}
}

func TestReadsOfADoubtedRecordLeavePlacesAndResendsForOthers(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c := f.dial(config)
		reads, refused := 0, map[uint64]bool{}
		f.with(func() {
			f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
				if w := r.GetWrite(); w != nil && !refused[w.Seq] {
					refused[w.Seq] = true
					return refusal(api.Cause_TIMED_OUT)
				}
				if r.GetRecord() != nil {
					reads++
					return refusal(api.Cause_RESTORING)
				}
				return nil
			}
		})
		var ended atomic.Int64
		for range 1000 {
			require.NoError(t, c.GetAsync(t.Context(), key, func(*api.Record, error) { ended.Add(1) }))
		}
		time.Sleep(10 * time.Second)
		for range 10 {
			require.Less(t, issue(t.Context(), c, key, "a").applied(t).took, time.Second)
		}
		f.with(func() { f.answer = nil })
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 1000, ended.Load())
		require.Less(t, reads, 1000+266+20*16, "the budget bounds their resends")
	})
}

func TestAStreamOfReadsToADeadShardLeavesPlacesForOthers(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config.MaxInFlight = 16
		c := f.dial(config)
		f.with(func() { f.nodes[1].health = killed })
		var sound []*future
		for i := range 600 {
			require.NoError(t, c.GetAsync(within(t, 15*time.Second), keyOn(1), ignore))
			// The first reads hold their places for one attempt, or two if the client moves to another node.
			if time.Sleep(50 * time.Millisecond); f.elapsed() > 3*fakePark && i%10 == 0 {
				sound = append(sound, issue(t.Context(), c, key, "a"))
			}
		}
		for _, w := range sound {
			require.Less(t, w.applied(t).took, time.Second)
		}
	})
}

// The line for seats is longer than any read of the shard waits.
func TestReadsFindThatTheirShardIsBackBesideOneThatIsNot(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{MaxInFlight: 16})
		f.with(func() { f.nodes[1].health, f.nodes[2].health = killed, killed })
		for range 100 {
			require.NoError(t, c.GetAsync(t.Context(), keyOn(2), ignore))
		}
		time.Sleep(time.Minute)
		var served atomic.Int64
		for i := range 60 {
			if i == 10 {
				f.with(func() { f.nodes[1].health = healthy })
			}
			require.NoError(t, c.GetAsync(within(t, 5*time.Second), keyOn(1), func(_ *api.Record, err error) {
				if errors.Is(err, ErrNotFound) {
					served.Add(1)
				}
			}))
			time.Sleep(time.Second)
		}
		require.Greater(t, served.Load(), int64(20))
	})
}

// The writes behind it wait for it at the node, so their places come free only once it has applied.
func TestARefusedWriteIsResentWhileThoseBehindItAreOut(t *testing.T) {
	for _, cause := range []api.Cause{api.Cause_RESTORING, api.Cause_QUEUE_FULL} {
		inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
			config.MaxInFlight = 32
			c := f.dial(config)
			most, refused := 0, map[string]bool{}
			f.refuse(cause, func(_ *fakeNode, w *api.WriteRequest) bool {
				most = max(most, len(f.waiting)+1)
				event := eventOf(w)
				defer func() { refused[event] = true }()
				return (event == "0" || event == "50") && !refused[event]
			})
			var events []string
			var writes []*future
			for i := range 100 {
				events = append(events, fmt.Sprint(i))
				writes = append(writes, issue(t.Context(), c, keyOn(1), events[i]))
			}
			for _, w := range writes {
				require.Less(t, w.applied(t).took, fakeHold)
			}
			require.Equal(t, events, f.history(keyOn(1)))
			f.with(func() { require.LessOrEqual(t, most, config.MaxInFlight) })
		})
	}
}

// A place that is kept for a refused write must come back, however that write and those behind it end.
func TestRefusalsThatComeAndGoNeitherLoseNorAddPlaces(t *testing.T) {
	for seed := range uint64(10) {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			random, dice := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			config := Config{MaxInFlight: 2 + random.IntN(20), Direct: seed%2 == 0}
			c, most := f.dial(config), 0
			f.refuse(api.Cause_QUEUE_FULL, func(*fakeNode, *api.WriteRequest) bool {
				most = max(most, len(f.waiting)+1)
				return dice.IntN(4) == 0
			})
			for i := range 200 {
				issue(within(t, time.Duration(1+random.IntN(5000))*time.Millisecond), c, keyOn(random.Uint32N(3)), fmt.Sprintf("%03d", i))
				time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
			}
			time.Sleep(time.Minute)
			f.with(func() { require.LessOrEqual(t, most, config.MaxInFlight) })
			for shard := range uint32(3) {
				require.IsIncreasing(t, f.history(keyOn(shard)))
			}

			open := f.mostOpen()
			f.with(func() {
				for _, n := range f.nodes {
					n.health = ownerless
				}
			})
			for range config.MaxInFlight {
				require.NoError(t, c.GetAsync(t.Context(), keyOn(1), ignore))
			}
			time.Sleep(fakePark / 2)
			f.with(func() { require.Equal(t, config.MaxInFlight, *open) })
		})
	}
}

func TestWritesFindThatTheirShardIsBackBehindThousandsOfDeadReads(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c := f.dial(config)
		f.with(func() { f.nodes[1].health, f.nodes[2].health = killed, killed })
		var waiting []*future
		for range 300 {
			waiting = append(waiting, issue(t.Context(), c, keyOn(1), "a"))
		}
		time.Sleep(5 * time.Second)
		var read atomic.Int64
		for range 2000 {
			require.NoError(t, c.GetAsync(t.Context(), keyOn(2), func(*api.Record, error) { read.Add(1) }))
		}
		time.Sleep(15 * time.Second)
		f.with(func() { f.nodes[1].health = healthy })
		began := time.Now()
		for _, w := range waiting {
			w.applied(t)
		}
		require.Less(t, time.Since(began), 2*fakePark)

		f.with(func() { f.nodes[2].health = healthy })
		time.Sleep(2 * fakePark)
		require.EqualValues(t, 2000, read.Load())
	})
}
