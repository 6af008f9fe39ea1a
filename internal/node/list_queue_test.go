package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/call"
)

func TestAFloodOfListsKeepsNoOtherTokenWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageTime = 300 * time.Millisecond
		q := newListQueue(2)
		var pages atomic.Int64
		list := func(name string) (waited time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			began := time.Now()
			err := q.enter(ctx, call.SenderOf(name))
			if waited = time.Since(began); err == nil {
				time.Sleep(pageTime)
				pages.Add(1)
				q.leave()
			}
			return waited
		}
		var flood sync.WaitGroup
		for range 1000 {
			flood.Go(func() { list("scanner-17") })
		}
		synctest.Wait()
		waited := list("dispatcher")
		flood.Wait()

		require.Equal(t, pageTime, waited)
		require.EqualValues(t, 2*7, pages.Load(), "no place stays empty")
		require.Empty(t, q.lines)
	})
}
