package client

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var truck, bag = keyOn(0), keyOn(1)

// savedWith takes an id for a write that appends its event to each of the records.
func savedWith(t *testing.T, c *Client, event, key string, partKeys ...string) SavedWrite {
	id, err := c.NewID(within(t, time.Minute), key)
	require.NoError(t, err)
	write := SavedWrite{ID: id, Ops: []Op{Append("log", event)}}
	for _, key := range partKeys {
		write.With = append(write.With, With(key, write.Ops...))
	}
	return write
}

func issueRetry(ctx context.Context, c *Client, write SavedWrite) *future {
	w := newFuture()
	if err := c.RetryAsync(ctx, write, w.finish); err != nil {
		w.finish(Receipt{}, err)
	}
	return w
}

func TestRetriesDoNotCrossAPart(t *testing.T) {
	for _, maker := range []string{"this client", "an earlier run", "another program"} {
		for _, patience := range []time.Duration{time.Millisecond, time.Minute} {
			onFake(t, func(t *testing.T, f *fakeCluster) {
				c := f.dial(Config{Tap: newTap().lose("loaded", 2, 0)})
				from := c
				if maker != "this client" {
					from = f.dial(Config{})
				}
				load, depart := savedWith(t, from, "loaded", truck, bag), savedWith(t, from, "departed", bag)
				if maker == "another program" {
					load.ID.Client, depart.ID.Client = "another", "another"
				}
				issueRetry(within(t, patience), c, load)
				time.Sleep(2 * time.Millisecond)
				issueRetry(t.Context(), c, depart).applied(t)
				require.Equal(t, []string{"loaded", "departed"}, f.history(bag), maker)
			})
		}
	}
}

func TestASecondRetryKeepsItsPlace(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		load := savedWith(t, f.dial(Config{}), "loaded", truck, bag)
		c := f.dial(Config{Tap: newTap().lose("loaded", 3, 0)})
		first := issueRetry(within(t, time.Millisecond), c, load)
		depart := issue(t.Context(), c, bag, "departed")
		issueRetry(t.Context(), c, first.saved(t)).applied(t)
		depart.applied(t)
		require.Equal(t, []string{"loaded", "departed"}, f.history(bag))
	})
}

func TestWritesEndWithAnUnsentOneThroughTheirParts(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := startOffline(t, f, Config{})
		var ended []string
		for i, shards := range [][]uint32{{0}, {1, 0}, {4}, {2, 1}, {2}} {
			ctx := t.Context()
			if i == 0 {
				ctx = within(t, time.Second)
			}
			ops := []Op{Append("log", "a")}
			var with []Part
			for _, shard := range shards[1:] {
				with = append(with, With(keyOn(shard), ops...))
			}
			require.NoError(t, c.WriteWithAsync(ctx, keyOn(shards[0]), ops, with, nil, func(Receipt, error) {
				f.with(func() { ended = append(ended, fmt.Sprint(i)) })
			}))
		}
		time.Sleep(2 * time.Second)
		f.with(func() { require.Equal(t, []string{"0", "1", "3", "4"}, ended) })
	})
}

func TestNoNumberOfTimeOutsLetsAWritePassAPart(t *testing.T) {
	for _, shards := range [][2][]uint32{{{0, 1}, {1}}, {{1}, {0, 1}}} {
		for flooded := range uint32(3) {
			onFake(t, func(t *testing.T, f *fakeCluster) {
				tap := newTap().lose("loaded", always, 0).lose("scan", always, 0)
				c := f.dial(Config{Tap: tap, MaxInFlight: 2, MaxQueued: 2})
				load := issueWith(within(t, time.Millisecond), c, "loaded", shards[0]...).saved(t)
				for range 20 {
					_ = issue(within(t, time.Millisecond), c, keyOn(flooded), "scan").wait(t)
				}
				tap.lose("loaded", 0, 0).lose("scan", 0, 0)
				issueWith(t.Context(), c, "departed", shards[1]...).applied(t)
				_ = issueRetry(t.Context(), c, load).wait(t)
				events := f.history(bag)
				require.Equal(t, "departed", events[len(events)-1])
			})
		}
	}
}

func TestAnIDThatIsTakenAheadFollowsEarlierWrites(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("first", 2, 0)})
		issueWith(t.Context(), c, "first", 2, 1)
		sealed := issue(t.Context(), c, bag, "sealed")
		load := savedWith(t, c, "loaded", truck, bag)
		issueRetry(t.Context(), c, load).applied(t)
		require.Less(t, sealed.applied(t).receipt.ID.Seq, load.ID.Seq, "after a restart only the seqs tell the order")
		require.Equal(t, []string{"first", "sealed", "loaded"}, f.history(bag))
	})
}

func TestALateRetryOfAnEarlierRunHoldsBackLaterWrites(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		old := savedWith(t, f.dial(Config{}), "old", bag)
		c := f.dial(Config{Tap: newTap().lose("old", 2, 0)})
		issue(t.Context(), c, bag, "out")
		issueRetry(t.Context(), c, old)
		issue(t.Context(), c, bag, "new").applied(t)
		require.Equal(t, []string{"out", "old", "new"}, f.history(bag))
	})
}

func TestTakingAnIDWaitsForNoDeadShard(t *testing.T) {
	for _, save := range []func(SavedWrite) error{nil, func(SavedWrite) error { time.Sleep(time.Millisecond); return nil }} {
		for _, outage := range []time.Duration{0, 3 * fakePark} {
			inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
				config.MaxInFlight = 8
				c := f.dial(config)
				f.with(func() { f.nodes[1].health = killed })
				var events []string
				var waiting []*future
				for i := range 30 {
					events, waiting = append(events, fmt.Sprint(i)), append(waiting, newFuture())
					require.NoError(t, c.SaveAndWriteAsync(t.Context(), bag, []Op{Append("log", events[i])}, save, waiting[i].finish))
				}
				time.Sleep(outage)
				issueRetry(t.Context(), c, savedWith(t, c, "scanned", truck)).applied(t)
				load := savedWith(t, c, "loaded", truck, bag)
				loaded := issueRetry(t.Context(), c, load)
				time.Sleep(fakePark)

				f.with(func() { f.nodes[1].health = healthy })
				for _, w := range waiting {
					require.Less(t, w.applied(t).receipt.ID.Seq, load.ID.Seq, "after a restart only the seqs tell the order")
				}
				loaded.applied(t)
				require.Equal(t, append(events, "loaded"), f.history(bag))
			})
		}
	}
}

func TestAFailedSaveEndsTheWritesThatATakenIDWaitsFor(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, unsaved := f.dial(Config{}), newFuture()
		f.with(func() { f.nodes[1].health = killed })
		issue(t.Context(), c, bag, "out")
		time.Sleep(3 * fakePark)
		failSlowly := func(SavedWrite) error { time.Sleep(time.Second); return io.ErrShortWrite }
		require.NoError(t, c.SaveAndWriteAsync(t.Context(), bag, []Op{Append("log", "unsaved")}, failSlowly, unsaved.finish))
		later := issue(t.Context(), c, bag, "later")
		savedWith(t, c, "scanned", truck)
		require.ErrorIs(t, unsaved.wait(t), ErrNotSent)
		require.ErrorIs(t, later.wait(t), ErrNotSent)
	})
}
