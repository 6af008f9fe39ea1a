package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestAfterNamesTheUnresolvedWriteToTheSameShard(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		tap := newTap()
		c, ctx := f.dial(Config{Tap: tap}), t.Context()
		a := issue(ctx, c, key, "a")
		issue(ctx, c, keyOn(1), "elsewhere")
		issue(ctx, c, key, "b").applied(t)
		issue(ctx, c, key, "c").applied(t)
		require.Zero(t, tap.attempts("elsewhere")[0].After)
		require.Equal(t, a.applied(t).receipt.ID.Seq, tap.attempts("b")[0].After)
		require.Zero(t, tap.attempts("c")[0].After)
	})
}

func TestALostPredecessorIsResentFirst(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("a", 1, 0)})
		a, b := issue(t.Context(), c, key, "a"), issue(t.Context(), c, key, "b")
		require.Less(t, a.applied(t).took, 250*time.Millisecond, "the first pong shows the loss")
		b.applied(t)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}

func TestASuccessorOfAnInvalidWriteWaitsForTheOneBefore(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.refuse(api.Cause_FORBIDDEN, func(_ *fakeNode, w *api.WriteRequest) bool { return eventOf(w) == "bad" })
		c, ctx := f.dial(Config{Tap: newTap().lose("a", 1, 0)}), t.Context()
		a, bad, b := issue(ctx, c, key, "a"), issue(ctx, c, key, "bad"), issue(ctx, c, key, "b")
		requireOnly(t, bad.wait(t), ErrInvalid)
		a.applied(t)
		b.applied(t)

		issue(ctx, c, key, "bad")
		require.Less(t, issue(ctx, c, key, "c").applied(t).took, fakeHold, "it is resent at once")
		require.Equal(t, []string{"a", "b", "c"}, f.history(key))
	})
}

func TestAnAnswerOutOfOrderLeavesTheEarlierWriteOpen(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, ctx := f.dial(Config{Tap: newTap().lose("a", 0, 1)}), t.Context()
		a := issue(ctx, c, key, "a")
		issue(ctx, c, key, "b").applied(t)
		issue(ctx, c, key, "c").applied(t)
		require.EqualValues(t, 1, a.applied(t).receipt.Results[0].GetPosition())
		require.Equal(t, []string{"a", "b", "c"}, f.history(key))
	})
}

func TestAnAbandonedWriteGoesAheadOfItsSuccessor(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		tap := newTap().lose("a", 1, 0)
		c := f.dial(Config{Tap: tap, MaxInFlight: 1})
		saved := issue(within(t, 10*time.Millisecond), c, key, "a").saved(t)
		issue(t.Context(), c, keyOn(1), "elsewhere").applied(t)
		time.Sleep(time.Minute)
		require.Len(t, tap.attempts("a"), 1, "by itself it is not sent again")

		require.Less(t, issue(t.Context(), c, key, "b").applied(t).took, fakeHold)
		_, err := c.Retry(t.Context(), saved)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}

func TestAnAbandonedWriteThatExpiredHoldsNothingUp(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("a", 1, 0)})
		issue(within(t, 10*time.Millisecond), c, key, "a").saved(t)
		time.Sleep(2 * fakeWindow)
		require.Less(t, issue(t.Context(), c, key, "b").applied(t).took, fakeHold)
		require.Equal(t, []string{"b"}, f.history(key))
	})
}

func TestAbandonedWritesAreBounded(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		tap := newTap()
		c := f.dial(Config{Tap: tap, MaxInFlight: 1, MaxQueued: 2})
		var saved []SavedWrite
		for i := range 5 {
			tap.lose(fmt.Sprint(i), 1, 0)
			saved = append(saved, issue(within(t, time.Millisecond), c, key, fmt.Sprint(i)).saved(t))
		}
		issue(t.Context(), c, key, "last").applied(t)
		require.Equal(t, []string{"2", "3", "4", "last"}, f.history(key))
		_, err := c.Retry(t.Context(), saved[0])
		requireCause(t, err, api.Cause_SUPERSEDED)
	})
}

func TestCancelDoesNotShutOutAnOpenPredecessor(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("a", 1, 0).lose("b", always, 0)})
		a := issue(t.Context(), c, key, "a")
		b := issue(within(t, 100*time.Millisecond), c, key, "b").saved(t)
		_, err := c.Cancel(within(t, 10*time.Second), b.ID)
		requireCause(t, err, api.Cause_CANCELLED)
		a.applied(t)
	})
}

func TestAWriteWaitsHereWhileItsPredecessorBacksOff(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		began := time.Now()
		f.refuse(api.Cause_OVERLOADED, func(*fakeNode, *api.WriteRequest) bool { return time.Since(began) < 20*time.Millisecond })
		c := f.dial(Config{})
		issue(t.Context(), c, key, "a")
		time.Sleep(2 * fakeCommit)
		require.Equal(t, 1, issue(t.Context(), c, key, "b").applied(t).receipt.Attempts)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}

func TestTheCallerMayReuseAllThatItGaveOrGot(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("a", 2, 0)})
		spoil := func(ops []Op) {
			ops[0].GetAppend().Event = "changed"
			ops[0] = Append("log", "replaced")
		}
		ops := []Op{Append("log", "a")}
		_, err := c.Write(within(t, 10*time.Millisecond), key, ops...)
		spoil(ops)
		var unknown *UnknownError
		require.ErrorAs(t, err, &unknown)
		_, err = c.Retry(within(t, 10*time.Millisecond), unknown.Write)
		spoil(unknown.Write.Ops)
		require.ErrorAs(t, err, &unknown)
		spoil(unknown.Write.Ops)

		issue(t.Context(), c, key, "b").applied(t)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}
