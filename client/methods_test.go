package client

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestWriteAndRead(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c, ctx := f.dial(config), t.Context()
		_, err := c.Get(ctx, key)
		require.ErrorIs(t, err, ErrNotFound)

		receipt, err := c.Write(ctx, key, Append("log", "a"))
		require.NoError(t, err)
		require.Equal(t, c.Identity(), receipt.ID.Client)
		require.EqualValues(t, 1, receipt.Results[0].GetPosition())
		require.Equal(t, 1, receipt.Attempts)

		_, err = c.Write(ctx, key, Move("state", "here", "there"))
		requireOnly(t, err, ErrNotApplied)
		requireCause(t, err, api.Cause_CONDITION_FAILED)

		records := make(chan *api.Record, 1)
		require.NoError(t, c.GetAsync(ctx, key, func(r *api.Record, _ error) { records <- r }))
		require.EqualValues(t, 1, (<-records).GetHistories()["log"])

		pages := make(chan *api.HistoryPage, 1)
		require.NoError(t, c.HistoryAsync(ctx, key, "log", 0, 0, func(page *api.HistoryPage, _ error) { pages <- page }))
		require.Len(t, (<-pages).GetEvents(), 1)
	})
}

func TestLargeFramesPassBothWays(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, event := f.dial(Config{}), strings.Repeat("x", api.MaxEventSize)
		var last *future
		for range 8 {
			last = issue(t.Context(), c, key, event)
		}
		last.applied(t)
		for range 2 {
			page, err := c.History(t.Context(), key, "log", 0, 0)
			require.NoError(t, err)
			require.Len(t, page.Events, 8)
			require.Equal(t, event, page.Events[7].Event)
			issue(t.Context(), c, keyOn(1), "small").applied(t)
		}
	})
}

func TestMalformedWritesAreNotSent(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		for _, ops := range [][]Op{nil, {nil}, {Add("", 1)}, {AddWithin("n", 1, 2, 1)}, {Append("log", "\xff")}} {
			_, err := c.Write(t.Context(), key, ops...)
			requireOnly(t, err, ErrInvalid)
		}
		_, err := c.Retry(t.Context(), SavedWrite{ID: ID{Client: "c", Key: key}, Ops: []Op{Add("n", 1)}})
		requireOnly(t, err, ErrInvalid)
		require.Zero(t, f.count(writes))
	})
}

func TestBadConfigIsRefused(t *testing.T) {
	addrs := []string{"localhost:1"}
	for want, config := range map[string]Config{
		"Name":        {Name: strings.Repeat("n", maxNameSize+1), Addrs: addrs},
		"Addrs":       {Name: "n", Addrs: []string{"no-port"}},
		"MaxInFlight": {Name: "n", Addrs: addrs, MaxInFlight: -1},
		"Token":       {Name: "n", Addrs: addrs, Token: "secret\n"},
	} {
		_, err := Dial(t.Context(), config)
		require.ErrorContains(t, err, want)
	}
}

func TestEachDialIsANewIdentity(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		first, second := f.dial(Config{}).Identity(), f.dial(Config{}).Identity()
		require.Regexp(t, "^scanner/[A-Z2-7]{12}$", first)
		require.NotEqual(t, first, second)
	})
}

func TestAnotherProcessRetriesASavedWrite(t *testing.T) {
	for name, lost := range map[string][2]int{"request lost": {always, 0}, "response lost": {0, always}} {
		t.Run(name, func(t *testing.T) {
			onFake(t, func(t *testing.T, f *fakeCluster) {
				tap := newTap().lose("a", lost[0], lost[1])
				w := issue(within(t, 10*time.Second), f.dial(Config{Tap: tap}), key, "a")
				data, err := json.Marshal(w.saved(t))
				require.NoError(t, err)
				require.ErrorIs(t, w.err, context.DeadlineExceeded)
				require.Greater(t, len(tap.attempts("a")), 1)
				for _, attempt := range tap.attempts("a") {
					require.Equal(t, w.receipt.ID.Seq, attempt.Seq, "no attempt is renumbered")
				}

				var saved SavedWrite
				require.NoError(t, json.Unmarshal(data, &saved))
				other := f.dial(Config{})
				for range 2 {
					receipt, err := other.Retry(t.Context(), saved)
					require.NoError(t, err)
					require.Equal(t, w.receipt.ID, receipt.ID)
				}
				require.Equal(t, []string{"a"}, f.history(key))
			})
		})
	}
}

func TestAWriteThatWasNeverSentSaysSo(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("a", always, 0), MaxInFlight: 1, MaxQueued: 1})
		a := issue(t.Context(), c, key, "a")
		queued := issue(within(t, time.Second), c, key, "b")
		refused := issue(t.Context(), c, key, "c")
		requireOnly(t, refused.wait(t), ErrNotSent)
		require.ErrorIs(t, refused.err, ErrQueueFull)
		requireOnly(t, queued.wait(t), ErrNotSent)
		require.Zero(t, queued.receipt.ID.Seq)
		requireOnly(t, issue(within(t, 0), c, key, "d").wait(t), ErrNotSent)

		// A saved write may have applied, whether or not this call sends it.
		c.Close()
		_, err := c.Retry(t.Context(), a.saved(t))
		requireOnly(t, err, ErrUnknown)
		require.ErrorIs(t, err, ErrClosed)
	})
}

func TestCloseEndsEveryCallAndKeepsTheChain(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("a", always, 0).lose("b", always, 0), MaxInFlight: 2})
		a, b, queued := issue(t.Context(), c, key, "a"), issue(t.Context(), c, key, "b"), issue(t.Context(), c, key, "c")
		require.NoError(t, c.Close())
		requireOnly(t, queued.err, ErrNotSent)
		require.Equal(t, a.saved(t).ID.Seq, b.saved(t).After)

		other := f.dial(Config{})
		_, err := other.Retry(t.Context(), b.saved(t))
		requireOnly(t, err, ErrUnknown)
		requireCause(t, err, api.Cause_WAITING)

		go func() {
			time.Sleep(time.Millisecond)
			other.Retry(t.Context(), a.saved(t))
		}()
		_, err = other.Retry(t.Context(), b.saved(t))
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}

func TestCancelAndOutcome(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, ctx := f.dial(Config{Tap: newTap().lose("applied", 0, always).lose("lost", always, 0)}), t.Context()
		applied := issue(within(t, time.Second), c, key, "applied").saved(t)
		lost := issue(within(t, time.Second), c, key, "lost").saved(t)

		receipt, err := c.Cancel(ctx, applied.ID)
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.Results[0].GetPosition())
		_, err = c.Outcome(ctx, lost.ID)
		requireOnly(t, err, ErrUnknown)
		requireCause(t, err, api.Cause_STILL_OPEN)
		_, err = c.Cancel(ctx, lost.ID)
		requireCause(t, err, api.Cause_CANCELLED)
		issue(ctx, c, key, "next").applied(t)
		require.Equal(t, []string{"applied", "next"}, f.history(key))

		time.Sleep(2 * fakeWindow)
		_, err = f.dial(Config{}).Retry(ctx, applied)
		require.NoError(t, err, "it looks the outcome up")
		_, err = f.dial(Config{ReportExpired: true}).Retry(ctx, applied)
		requireOnly(t, err, ErrExpired)
		_, err = c.Outcome(ctx, applied.ID)
		require.NoError(t, err)
	})
}

func TestToken(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.token = "right"
		_, err := Dial(t.Context(), f.complete(Config{Token: "wrong"}))
		requireOnly(t, err, ErrInvalid)
		require.ErrorContains(t, err, "bad token")

		// The token stops being good while a write is unanswered.
		tap := newTap().lose("a", 0, always)
		c := f.dial(Config{Token: "right", Tap: tap})
		a := issue(t.Context(), c, key, "a")
		f.with(func() { f.token = "new" })
		tap.link().Break()
		a.saved(t)
		requireOnly(t, issue(t.Context(), c, key, "b").wait(t), ErrInvalid)
	})
}

func TestARefusedResendDoesNotHideAnAppliedWrite(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("a", 0, 1)})
		a := issue(t.Context(), c, key, "a")
		time.Sleep(fakeCommit)
		f.refuse(api.Cause_UNAUTHENTICATED, func(*fakeNode, *api.WriteRequest) bool { return true })
		a.saved(t)
		require.Equal(t, []string{"a"}, f.history(key))
	})
}

func TestTapSendsACopy(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		tap := newTap()
		issue(t.Context(), f.dial(Config{Tap: tap}), key, "a").applied(t)
		require.Equal(t, "n0:7400", tap.link().Addr())
		tap.link().Send(&api.Request{Tag: 1 << 63, Request: &api.Request_Write{Write: tap.attempts("a")[0]}})
		time.Sleep(time.Second)
		tap.mu.Lock()
		defer tap.mu.Unlock()
		require.Equal(t, 3, tap.responses, "the map, the write and the copy")
	})
}

func TestAnAsynchronousCallNeedsACallback(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		requireOnly(t, c.WriteAsync(t.Context(), key, []Op{Append("log", "a")}, nil), ErrInvalid)
		requireOnly(t, c.GetAsync(t.Context(), key, nil), ErrInvalid)
	})
}
