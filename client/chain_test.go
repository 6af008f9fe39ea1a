package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestEveryKindOfWriteEndsWithAnEarlierOneThatWasNotSent(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := startOffline(t, f, Config{})
		ops, then := []Op{Append("log", "a")}, []FollowUp{Then("driver", Add("cash", 1))}
		first, second := newFuture(), newFuture()
		require.NoError(t, c.WriteThenAsync(within(t, time.Second), key, ops, then, first.finish))
		third := issue(t.Context(), c, key, "b")
		require.NoError(t, c.WriteThenAsync(t.Context(), key, ops, then, second.finish))
		_, err := c.Write(within(t, time.Minute), key, ops...)
		require.ErrorIs(t, err, ErrEarlierNotSent)
		require.ErrorIs(t, second.wait(t), ErrEarlierNotSent)
		require.ErrorIs(t, third.wait(t), ErrEarlierNotSent)
	})
}

func TestWritesWhoseContextsEndTogetherCanBeIssuedAgainInOrder(t *testing.T) {
	for _, shared := range []bool{true, false} {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			c := startOffline(t, f, Config{})
			var open sync.WaitGroup
			var write func(ctx context.Context, key, event string)
			write = func(ctx context.Context, key, event string) {
				require.NoError(t, c.WriteAsync(ctx, key, []Op{Append("log", event)}, func(_ Receipt, err error) {
					if errors.Is(err, ErrNotSent) {
						write(t.Context(), key, event)
					} else {
						open.Done()
					}
				}))
			}
			const keys = 20
			var events []string
			ctx := within(t, time.Second)
			for i := range 20 {
				events = append(events, fmt.Sprint(i))
				for key := range keys {
					if !shared {
						ctx = within(t, time.Second)
					}
					open.Add(1)
					write(ctx, fmt.Sprint(key), events[i])
				}
			}
			time.Sleep(2 * time.Second)
			f.setHealth(healthy)
			open.Wait()
			for key := range keys {
				require.Equal(t, events, f.history(fmt.Sprint(key)))
			}
		})
	}
}

// savedChain returns writes of an earlier run of the program, each of which waits for the one before.
func savedChain(t *testing.T, f *fakeCluster, key string, count int) (saved []SavedWrite) {
	c, after := f.dial(Config{}), uint64(0)
	for i := range count {
		id, err := c.NewID(t.Context(), key)
		require.NoError(t, err)
		saved, after = append(saved, SavedWrite{ID: id, After: after, Ops: []Op{Append("log", fmt.Sprint(i))}}), id.Seq
	}
	return saved
}

func TestNoNumberOfRetriesThatWereGivenUpLetsANewWriteOvertakeOne(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		saved := append(savedChain(t, f, key, 1), savedChain(t, f, keyOn(1), 20)...)
		c := f.dial(Config{MaxInFlight: 2, MaxQueued: 2})
		f.killAll()
		for _, write := range saved {
			_, err := c.Retry(within(t, time.Millisecond), write)
			requireOnly(t, err, ErrUnknown)
		}
		f.setHealth(healthy)
		issue(t.Context(), c, key, "new").applied(t)
		require.Equal(t, []string{"0", "new"}, f.history(key))
	})
}

func TestMoreRetriesThanMayBeInFlightCanComeInAnyOrder(t *testing.T) {
	for _, offline := range []bool{false, true} {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			saved := savedChain(t, f, key, 100)
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(saved), func(i, j int) { saved[i], saved[j] = saved[j], saved[i] })
			config := Config{MaxInFlight: 8}
			c := f.dial(config)
			if offline {
				c = startOffline(t, f, config)
			}
			var retries []*future
			for i, write := range saved {
				w := newFuture()
				require.NoError(t, c.RetryAsync(t.Context(), write, w.finish))
				retries = append(retries, w)
				if i == len(saved)/2 {
					require.NoError(t, c.GetAsync(t.Context(), key, func(*api.Record, error) {}))
				}
			}
			time.Sleep(fakeCommit / 2)
			require.LessOrEqual(t, f.count(writes), config.MaxInFlight)
			f.setHealth(healthy)
			for _, w := range retries {
				w.applied(t)
			}
		})
	}
}

func TestWritesThatALapsedTokenLeftOpenNameTheirPredecessors(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		f.with(func() { f.token = "another" })
		f.refuse(api.Cause_UNAUTHENTICATED, func(*fakeNode, *api.WriteRequest) bool { return true })
		a, b := issue(t.Context(), c, key, "a"), issue(t.Context(), c, key, "b")
		require.Equal(t, a.saved(t).ID.Seq, b.saved(t).After)
	})
}

func TestACancelAfterTheWindowLooksTheOutcomeUp(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		id := issue(t.Context(), c, key, "a").applied(t).receipt.ID
		f.with(func() { f.slept += time.Hour })
		receipt, err := c.Cancel(t.Context(), id)
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.Results[0].GetPosition())
	})
}
