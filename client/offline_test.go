package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// startOffline returns a client that has reached no node.
func startOffline(t *testing.T, f *fakeCluster, config Config) *Client {
	f.setHealth(killed)
	c, err := New(f.complete(config))
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAClientStartsOffline(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c := startOffline(t, f, config)
		a, b := issue(t.Context(), c, key, "a"), issue(t.Context(), c, key, "b")
		time.Sleep(2 * fakeWindow)
		require.Zero(t, c.Shards())
		f.setHealth(healthy)
		a.applied(t)
		require.Less(t, b.applied(t).took, 2*fakeWindow+2*time.Second)
		require.Equal(t, []string{"a", "b"}, f.history(key))
	})
}

func TestAWriteAfterAMinuteWaitsForNoSampleOfTheTime(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		f.with(func() {
			f.slept += time.Minute
			f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
				if r.GetMap() != nil {
					return refusal(api.Cause_OVERLOADED)
				}
				return nil
			}
		})
		require.Equal(t, fakeCommit, issue(t.Context(), c, key, "a").applied(t).took)
	})
}

func TestWritesThatWereNotSentCanBeIssuedAgainInOrder(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := startOffline(t, f, Config{})
		ended := make(chan error, 10)
		var write func(ctx context.Context, event string)
		write = func(ctx context.Context, event string) {
			require.NoError(t, c.WriteAsync(ctx, key, []Op{Append("log", event)}, func(_ Receipt, err error) {
				if ended <- err; errors.Is(err, ErrNotSent) {
					write(t.Context(), event)
				}
			}))
		}
		write(t.Context(), "a")
		write(within(t, time.Second), "b")
		write(t.Context(), "c")
		write(within(t, time.Minute), "d")
		other := issue(t.Context(), c, keyOn(1), "another key")
		for _, want := range []error{context.DeadlineExceeded, ErrEarlierNotSent, ErrEarlierNotSent} {
			err := <-ended
			requireOnly(t, err, ErrNotSent)
			require.ErrorIs(t, err, want)
		}
		f.setHealth(healthy)
		for range 4 {
			require.NoError(t, <-ended)
		}
		other.applied(t)
		require.Equal(t, []string{"a", "b", "c", "d"}, f.history(key))
	})
}

func issueSaving(t *testing.T, ctx context.Context, c *Client, event string, save func(SavedWrite) error) *future {
	w := newFuture()
	require.NoError(t, c.SaveAndWriteAsync(ctx, key, []Op{Append("log", event)}, save, w.finish))
	return w
}

func TestAWriteIsSavedBeforeAnyCopyLeaves(t *testing.T) {
	for name, patience := range map[string]time.Duration{"patient": time.Minute, "given up meanwhile": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			onFake(t, func(t *testing.T, f *fakeCluster) {
				c, saved := f.dial(Config{}), make(chan SavedWrite)
				a := issueSaving(t, within(t, patience), c, "a", func(write SavedWrite) error {
					saved <- write
					return nil
				})
				b := issue(t.Context(), c, key, "b")
				time.Sleep(time.Second)
				require.Zero(t, f.count(writes))

				write := <-saved
				b.applied(t)
				<-a.done
				require.Equal(t, a.receipt.ID, write.ID)
				_, err := f.dial(Config{}).Retry(t.Context(), write)
				require.NoError(t, err)
				require.Equal(t, []string{"a", "b"}, f.history(key))
			})
		})
	}
}

func TestAWriteThatCannotBeSavedIsNotSent(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		a := issueSaving(t, t.Context(), c, "a", func(SavedWrite) error {
			time.Sleep(time.Millisecond)
			return errors.New("the disk is full")
		})
		b := issue(t.Context(), c, key, "b")
		requireOnly(t, a.wait(t), ErrNotSent)
		require.ErrorIs(t, b.wait(t), ErrEarlierNotSent)
		issue(t.Context(), c, key, "c").applied(t)
		require.Equal(t, []string{"c"}, f.history(key))
	})
}
