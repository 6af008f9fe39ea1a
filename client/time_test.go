package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/internal/uptime"
)

func TestWritesWorkAfterAnHourOfSleep(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c := f.dial(config)
		f.with(func() { f.slept += time.Hour })
		w := issue(t.Context(), c, key, "a").applied(t)
		require.Equal(t, 1, w.receipt.Attempts)
		f.with(func() { require.InDelta(t, f.now(), w.receipt.ID.Seq, 100_000) })
	})
}

func TestAResponseThatSleptInTheSocketIsNoSample(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		a := issue(t.Context(), c, key, "a")
		time.Sleep(fakeCommit / 2)
		f.with(func() { f.slept += time.Hour })
		a.applied(t)
		issue(t.Context(), c, key, "b").applied(t)
	})
}

func TestAWriteInFlightThroughASleepLearnsItsOutcome(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Tap: newTap().lose("applied", 0, 1).lose("lost", 1, 0)})
		applied, lost := issue(t.Context(), c, key, "applied"), issue(t.Context(), c, key, "lost")
		time.Sleep(2 * fakeCommit)
		f.with(func() { f.slept += time.Hour })
		require.EqualValues(t, 1, applied.applied(t).receipt.Results[0].GetPosition())
		requireOnly(t, lost.wait(t), ErrNotApplied)
		requireCause(t, lost.err, api.Cause_NEVER_ARRIVED)
	})
}

func TestAWriteQueuedOfflineCannotExpire(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		for id := range 3 {
			f.fail(id, killed, 24*time.Hour)
		}
		time.Sleep(time.Millisecond)
		w := issue(t.Context(), c, key, "a")
		time.Sleep(2 * fakeWindow)
		require.Less(t, f.count(dials), 2*int(2*fakeWindow/time.Second), "the search backs off")
		f.with(func() { f.nodes[0].health = healthy })
		w.applied(t)
	})
}

func TestDeviceClockRuns(t *testing.T) {
	before := uptime.Now()
	time.Sleep(time.Millisecond)
	require.GreaterOrEqual(t, uptime.Now()-before, time.Millisecond/2)
}

// The device sleeps through an outage of all nodes. They start on slow clocks, so cluster time resumes from where it stopped.
func TestNoIDIsInTheFutureAfterTimeHasStoodStill(t *testing.T) {
	for _, outage := range []time.Duration{time.Minute, 64 * time.Second, 75 * time.Second, 20 * time.Minute} {
		inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
			c := f.dial(config)
			f.with(func() { f.slept, f.stepBack = f.slept+outage, outage })
			a, b := issue(t.Context(), c, key, "a"), issue(t.Context(), c, key, "b")
			a.applied(t)
			require.Less(t, b.applied(t).took, 10*time.Second)
			require.Equal(t, []string{"a", "b"}, f.history(key))
		})
	}
}

// As before, but owners take no seq that is seconds ahead, as when two nodes are unheard.
func TestAnIDFromBeforeTimeStoodStillHoldsUpOnlyItsShard(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config.MaxInFlight = 1
		c := f.dial(config)
		f.refuse(api.Cause_CLOCK_AHEAD, func(_ *fakeNode, w *api.WriteRequest) bool { return w.Seq > f.now()+4e6 })
		f.with(func() { f.slept, f.stepBack = 45*time.Second, 45*time.Second })
		a, elsewhere := issue(t.Context(), c, key, "a"), issue(t.Context(), c, keyOn(1), "elsewhere")
		require.Less(t, elsewhere.applied(t).took, time.Second)
		a.saved(t)
		require.ErrorIs(t, a.err, ErrClockAhead)
		early := issue(t.Context(), c, key, "too early")
		requireOnly(t, early.wait(t), ErrNotSent)
		require.ErrorIs(t, early.err, ErrClockAhead)

		// It goes on as soon as its owner takes it.
		f.with(func() { f.answer = nil })
		require.Less(t, issue(t.Context(), c, key, "b").applied(t).took, 2*time.Second)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}
