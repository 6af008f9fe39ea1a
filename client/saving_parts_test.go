package client

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWriteWithPartsIsSavedWholeAndKeepsItsPlace(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, saved, w := f.dial(Config{}), make(chan SavedWrite), newFuture()
		ops := []Op{Append("log", "a")}
		require.NoError(t, c.SaveAndWriteWithAsync(t.Context(), keyOn(0), ops, []Part{With(keyOn(1), ops...)}, []FollowUp{Then(keyOn(2), ops...)},
			func(write SavedWrite) error {
				saved <- write
				return nil
			}, w.finish))
		later := issue(t.Context(), c, keyOn(1), "b")
		time.Sleep(time.Second)
		require.Zero(t, f.count(writes), "a write to the part's shard must wait for the saving too")

		write := <-saved
		w.applied(t)
		later.applied(t)
		require.Equal(t, w.receipt.ID, write.ID)
		require.Equal(t, keyOn(1), write.With[0].Key)
		require.Equal(t, keyOn(2), write.Then[0].Key)
		_, err := f.dial(Config{}).Retry(t.Context(), write)
		require.NoError(t, err)
		require.Equal(t, []string{"a"}, f.history(keyOn(0)))
	})
}

func TestAWriteWhoseSaveFailsTooLateKeepsItsPlace(t *testing.T) {
	for _, laterShards := range [][]uint32{{0}, {1}, {2, 0}} {
		for _, pause := range []time.Duration{0, 2 * time.Second} {
			onFake(t, func(t *testing.T, f *fakeCluster) {
				c, load, ops := f.dial(Config{}), newFuture(), []Op{Append("log", "loaded")}
				failSlowly := func(SavedWrite) error { time.Sleep(time.Second); return io.ErrShortWrite }
				require.NoError(t, c.SaveAndWriteWithAsync(within(t, time.Second/2), truck, ops, []Part{With(bag, ops...)}, nil, failSlowly, load.finish))
				unknown := load.saved(t)
				time.Sleep(pause)
				issueWith(t.Context(), c, "departed", laterShards...).applied(t)
				require.ErrorIs(t, issueRetry(t.Context(), c, unknown).wait(t), ErrNotApplied)
				require.NotContains(t, f.history(bag), "loaded")
			})
		}
	}
}
