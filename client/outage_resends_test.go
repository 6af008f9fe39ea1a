package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// The outage ends at several moments, as the wait depends on whose turn it is.
func TestAnOutageLeavesResendsForAShardThatServesAgain(t *testing.T) {
	stuck, longest := 220, time.Duration(0)
	for outage := 30 * time.Second; outage < 45*time.Second; outage += time.Second {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			c, over := f.dial(Config{}), false
			f.with(func() { f.nodes[1].health, f.nodes[2].health = killed, killed })
			f.refuse(api.Cause_NOT_SERVING, func(*fakeNode, *api.WriteRequest) bool { return !over })
			for i := range stuck {
				id := ID{Client: fmt.Sprint("stranger", i), Seq: fakeEpoch, Key: keyOn(1)} // Each has a lane of its own.
				require.NoError(t, c.RetryAsync(t.Context(), SavedWrite{ID: id, Ops: []Op{Append("log", "")}}, func(Receipt, error) {}))
			}
			w := issue(t.Context(), c, key, "a")
			time.Sleep(outage)
			f.with(func() { over = true })
			longest = max(longest, w.applied(t).took-outage)
		})
	}
	require.LessOrEqual(t, longest, 10*time.Second)
}
