package store

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAVeryBusyStoreWithRoomWidens(t *testing.T) {
	var lately inflow
	now, applied := time.Unix(1, 0), int64(0)
	after := func(seconds int, rate int64) int {
		for range seconds {
			now, applied = now.Add(time.Second), applied+rate
			lately.note(now, applied)
		}
		return lately.widening(math.Inf(1))
	}
	require.Zero(t, after(600, 20<<20))
	require.Greater(t, after(5, 60<<20), 250, "the first merge would not wait")
	require.Equal(t, 300, after(600, 60<<20))
	require.Equal(t, 100, lately.widening(6))
	require.Zero(t, lately.widening(2))
	require.Greater(t, after(10, 0), 250, "a short lull would make a merge late")
	require.Zero(t, after(60, 0))
}

func TestAWideTopCopiesLessAndLeavesLittleDebt(t *testing.T) {
	t.Parallel()
	const parcels = 12_000
	narrow, wide := newCarrier(t, 50, true), newCarrier(t, 50, true)
	wide.widening.Store(100 * (widest - 1))
	narrow.run(parcels, parcels)
	wide.run(parcels, parcels)
	wide.check()
	require.Less(t, wide.heaviest, 2*widest*wide.sizes.fullCell())

	atPeak := wide.copied
	wide.widening.Store(0)
	wide.save()
	require.Less(t, wide.check(), 6*wide.sizes.spread)
	require.Less(t, wide.copied-atPeak, 2*widest*wide.sizes.fullCell())
	require.Less(t, wide.copied, narrow.copied*4/5)
}

func TestAWideTopCopiesLessThoughRecordsExpireYoung(t *testing.T) {
	t.Parallel()
	const kept = 500
	narrow, wide := newCarrier(t, 50, true), newCarrier(t, 50, true)
	wide.widening.Store(100 * (widest - 1))
	for range 12 {
		narrow.run(kept, kept)
		wide.run(kept, kept)
		require.Less(t, totalWeight(wide.view.all())-totalWeight(narrow.view.all()), 2*widest*wide.sizes.fullCell())
	}
	wide.check()
	require.Less(t, wide.copied, narrow.copied*3/4)
}
