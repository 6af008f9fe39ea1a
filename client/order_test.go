package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// crash leaves saved writes of a client that never reached the cluster.
func crash(t *testing.T, f *fakeCluster, events ...string) (saved []SavedWrite) {
	tap := newTap()
	c := f.dial(Config{Tap: tap})
	var writes []*future
	for _, event := range events {
		tap.lose(event, always, 0)
		writes = append(writes, issue(t.Context(), c, key, event))
	}
	require.NoError(t, c.Close())
	for _, w := range writes {
		saved = append(saved, w.saved(t))
	}
	return saved
}

func TestARestartedProgramKeepsItsOrder(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		saved := append(crash(t, f, "a", "b"), crash(t, f, "c")...)
		config.Tap = newTap().lose("a", 2, 0).lose("c", 2, 0)
		c := f.dial(config)
		for _, write := range saved {
			require.NoError(t, c.RetryAsync(t.Context(), write, func(Receipt, error) {}))
		}
		d := issue(t.Context(), c, key, "d")
		require.Equal(t, fakeCommit, issue(t.Context(), c, keyOn(3), "other shards go on").applied(t).took)
		d.applied(t)
		require.Equal(t, []string{"a", "b", "c", "d"}, f.history(key))
	})
}

func TestARetryThatWasGivenUpIsNotOvertaken(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		saved := crash(t, f, "a")
		c := f.dial(Config{Tap: newTap().lose("a", 1, 0)})
		_, err := c.Retry(within(t, time.Millisecond), saved[0])
		requireOnly(t, err, ErrUnknown)
		time.Sleep(time.Second)
		issue(t.Context(), c, key, "b").applied(t)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}

func TestARetryThatWasGivenUpInTheQueueIsNotOvertaken(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		saved := crash(t, f, "a")
		c := f.dial(Config{MaxInFlight: 1})
		issue(t.Context(), c, keyOn(1), "takes the place in flight")
		_, err := c.Retry(within(t, 0), saved[0])
		requireOnly(t, err, ErrUnknown)
		issue(t.Context(), c, key, "b").applied(t)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}

func TestAStrangersRetryHoldsNothingUp(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		theirs := crash(t, f, "a")[0]
		theirs.ID.Client = "another" + theirs.ID.Client
		c := f.dial(Config{Tap: newTap().lose("a", always, 0)})
		require.NoError(t, c.RetryAsync(t.Context(), theirs, func(Receipt, error) {}))
		require.Equal(t, fakeCommit, issue(t.Context(), c, key, "b").applied(t).took)
	})
}

func TestWritesGoOnWhenClusterTimeStepsBack(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config.MaxInFlight = 2
		c, ctx := f.dial(config), t.Context()
		before := c.Identity()
		f.with(func() { f.stepBack = time.Hour })
		a, b, elsewhere := issue(ctx, c, key, "a"), issue(ctx, c, key, "b"), issue(ctx, c, keyOn(1), "elsewhere")
		require.Less(t, elsewhere.applied(t).took, time.Second)
		require.NotEqual(t, before, elsewhere.receipt.ID.Client)

		// A copy of these may still apply, so nothing may overtake them.
		for _, w := range []*future{a, b} {
			requireOnly(t, w.wait(t), ErrUnknown)
			require.ErrorIs(t, w.err, ErrClockAhead)
		}
		early := issue(ctx, c, key, "too early")
		requireOnly(t, early.wait(t), ErrNotSent)
		require.ErrorIs(t, early.err, ErrClockAhead)

		time.Sleep(time.Hour)
		issue(ctx, c, key, "c").applied(t)
		require.Equal(t, []string{"a", "b", "c"}, f.history(key))
	})
}

func TestASmallStepBackIsWaitedOut(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		before := c.Identity()
		f.with(func() { f.stepBack = fakeWindow/15 + 5*time.Second })
		require.Equal(t, before, issue(t.Context(), c, key, "a").applied(t).receipt.ID.Client)
	})
}
