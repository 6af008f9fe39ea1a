package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// issueWith writes an event to a record in the first of the shards, with a part in each of the others.
func issueWith(ctx context.Context, c *Client, event string, shards ...uint32) *future {
	var with []Part
	for _, shard := range shards[1:] {
		with = append(with, With(keyOn(shard), Append("log", event)))
	}
	w := newFuture()
	if err := c.WriteWithAsync(ctx, keyOn(shards[0]), []Op{Append("log", event)}, with, nil, w.finish); err != nil {
		w.finish(Receipt{}, err)
	}
	return w
}

func TestOnlyWritesThatCouldCrossWaitForEachOther(t *testing.T) {
	for name, test := range map[string]struct {
		first, second []uint32
		waits         bool
	}{
		"a part goes where an earlier write is": {[]uint32{0}, []uint32{1, 0}, true},
		"a write goes where an earlier part is": {[]uint32{1, 0}, []uint32{0}, true},
		"two parts meet":                        {[]uint32{1, 0}, []uint32{2, 0}, true},
		"both have one home, which orders them": {[]uint32{1, 0}, []uint32{1, 0}, false},
		"they share no shard":                   {[]uint32{1, 0}, []uint32{2, 3}, false},
	} {
		t.Run(name, func(t *testing.T) {
			onFake(t, func(t *testing.T, f *fakeCluster) {
				c := f.dial(Config{})
				issue(t.Context(), c, key, "connects").applied(t)
				first, second := issueWith(t.Context(), c, "a", test.first...), issueWith(t.Context(), c, "b", test.second...)
				require.Equal(t, fakeCommit, first.applied(t).took)
				require.Equal(t, test.waits, second.applied(t).took > fakeCommit)
			})
		})
	}
}

// Requests and responses are lost, and callers give up. A write that was given up may still apply, so it must be settled too.
func TestWritesThatShareAShardApplyInIssueOrder(t *testing.T) {
	for seed := range uint64(30) {
		inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
			random, tap := rand.New(rand.NewPCG(seed, 0)), newTap()
			var decided []string
			f.with(func() {
				f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
					if r.GetWrite() == nil || f.decide(r).Outcome != api.Outcome_APPLIED {
						return nil
					}
					if event := eventOf(r.GetWrite()); !slices.Contains(decided, event) {
						decided = append(decided, event)
					}
					return nil
				}
			})
			config.Tap, config.MaxInFlight = tap, 2+random.IntN(20)
			c := f.dial(config)
			shardsOf := map[string][]uint32{}
			var patient []*future
			for i := range 30 {
				event := fmt.Sprintf("%02d", i)
				for _, shard := range random.Perm(fakeShards)[:1+random.IntN(3)] {
					shardsOf[event] = append(shardsOf[event], uint32(shard))
				}
				tap.lose(event, random.IntN(5)/3, random.IntN(5)/4)
				if random.IntN(4) == 0 {
					issueWith(within(t, time.Duration(random.IntN(3000))*time.Millisecond), c, event, shardsOf[event]...)
				} else {
					patient = append(patient, issueWith(t.Context(), c, event, shardsOf[event]...))
				}
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
			}
			for _, w := range patient {
				if err := w.wait(t); !errors.Is(err, ErrEarlierNotSent) {
					require.NoError(t, err, "seed %d", seed)
				}
			}
			f.with(func() {
				for i, event := range decided {
					for _, before := range decided[:i] {
						shared := slices.ContainsFunc(shardsOf[event], func(s uint32) bool { return slices.Contains(shardsOf[before], s) })
						require.False(t, shared && before > event, "seed %d: %s applied before %s", seed, before, event)
					}
				}
			})
		})
	}
}

func TestWritesThatYieldToALockedOneLeaveTheirPlacesToOthers(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.refuse(api.Cause_LOCKED, func(_ *fakeNode, w *api.WriteRequest) bool { return eventOf(w) == "locked" })
		c := f.dial(Config{MaxInFlight: 4})
		held := []*future{issueWith(t.Context(), c, "locked", 0, 1)}
		for range 10 {
			held = append(held, issueWith(t.Context(), c, "yields", 1))
		}
		require.Less(t, issueWith(t.Context(), c, "unrelated", 2).applied(t).took, time.Second)
		require.Empty(t, f.history(keyOn(1)))
		f.refuse(api.Cause_LOCKED, func(*fakeNode, *api.WriteRequest) bool { return false })
		for _, w := range held {
			w.applied(t)
		}
	})
}

func TestASavedWriteKeepsItsParts(t *testing.T) {
	saved := SavedWrite{ID: ID{Key: "truck/7"}, Ops: []Op{Add("bags", 1)}, With: []Part{With("bag/31", Move("state", "sealed", "loaded"))}}
	text, err := saved.MarshalJSON()
	require.NoError(t, err)
	var again SavedWrite
	require.NoError(t, again.UnmarshalJSON(text))
	require.True(t, slices.EqualFunc(saved.With, again.With, Part.EqualVT))
}
