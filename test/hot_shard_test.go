package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
	waitUntil := func(at time.Time) bool {
		_ = sleep.For(ctx, time.Until(at))
		return ctx.Err() == nil
	}
	for n, key := range keys {
		writers.Go(func() {
			for at := time.Now().Add(time.Duration(n) * writeEach); waitUntil(at); at = at.Add(time.Duration(len(keys)) * writeEach) {
				_, err := library.Write(ctx, key, client.Add("n", 1), client.Append("history", strings.Repeat("x", 1000)))
				if ctx.Err() != nil || !assert.NoError(t, err) {
					return
				}
			}
		})
	}
	time.Sleep(keepLog + 5*time.Second)

	began, count, totals := time.Now(), time.Duration(0), map[string]int64{}
	for page, err := range library.Changes(ctx, client.ChangeOptions{Follow: true, PageSize: func() int { return 256 << 10 }}) {
		if errors.Is(err, client.ErrLostPlace) {
			require.NotZero(t, count, "the first page was refused: %v", err)
			speed := float64(count*writeEach) / float64(time.Since(began))
			require.LessOrEqual(t, speed, 2.0, "a consumer that is over twice as fast as the writers was overtaken: %v", err)
			t.Logf("the machine let the consumer be only %.1f times as fast as the writers", speed)
			return
		}
		require.NoError(t, err)
		for _, change := range page.Changes {
			total := change.Results[0].GetTotal()
			require.Contains(t, []int64{0, total - 1}, totals[change.Key], "changes were skipped")
			totals[change.Key], count = total, count+1
		}
		if !page.More {
			require.Len(t, totals, shards)
			require.Greater(t, count*writeEach, keepLog/2, "the consumer got too little of the log")
			return
		}
		waitUntil(began.Add(count * readEach))
	}
}
