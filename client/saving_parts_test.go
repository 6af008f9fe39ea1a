package client

import (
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
