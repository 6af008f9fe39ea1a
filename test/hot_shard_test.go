package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// One key has a quarter of the writes. Once the log is being trimmed, a new consumer reads 2.5 times as fast as they come.
func TestAQuickConsumerCatchesUpWithAHotShard(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const shards, keepLog, writeEach, readEach = 64, 2 * time.Minute, 5 * time.Millisecond, 2 * time.Millisecond
	library := start(t, devcluster.Config{Shards: shards, Flags: []string{"--keep-log", keepLog.String(), "--memory", "1GiB"}}).consumer()
	byShard := map[uint32]string{}
	for n := 0; len(byShard) < shards; n++ {
		byShard[api.ShardOf(fmt.Sprint("p/", n), shards)] = fmt.Sprint("p/", n)
	}
	keys := slices.Sorted(maps.Values(byShard))
	keys = append(keys, slices.Repeat(keys[:1], shards/3)...)

	ctx, stop := context.WithTimeout(t.Context(), 5*keepLog)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	// The consumer is that much faster only while it and the writers keep to their times.
	var starved atomic.Bool
	waitUntil := func(at time.Time) bool {
		_ = sleep.For(ctx, time.Until(at))
		starved.CompareAndSwap(false, time.Since(at) > 2*time.Second)
		return ctx.Err() == nil
	}
	for n, key := range keys {
		writers.Go(func() {
			for at := time.Now().Add(time.Duration(n) * writeEach); waitUntil(at); at = at.Add(time.Duration(len(keys)) * writeEach) {
				_, _ = library.Write(ctx, key, client.Add("n", 1), client.Append("history", strings.Repeat("x", 1000))) // The totals show which have applied.
			}
		})
	}
	time.Sleep(keepLog + 5*time.Second)

	began, count, totals := time.Now(), time.Duration(0), map[string]int64{}
	for page, err := range library.Changes(ctx, client.ChangeOptions{Follow: true, PageSize: func() int { return 256 << 10 }}) {
		if waitUntil(began.Add(count * readEach)); starved.Load() && errors.Is(err, client.ErrLostPlace) {
			t.Log("the machine was too slow for a quick consumer")
			return
		}
		require.NoError(t, err)
		for _, change := range page.Changes {
			total := change.Results[0].GetTotal()
			require.Contains(t, []int64{0, total - 1}, totals[change.Key], "changes were skipped")
			totals[change.Key], count = total, count+1
		}
		if !page.More {
			return
		}
		waitUntil(began.Add(count * readEach))
	}
}
