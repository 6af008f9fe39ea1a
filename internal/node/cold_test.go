package node

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cores"
)

func TestOnlyAColdSpellAddsProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, operators := range []string{"", "2"} {
		t.Setenv("GOMAXPROCS", operators)
		runtime.SetDefaultGOMAXPROCS()
		usual := runtime.GOMAXPROCS(0)
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			var spells coldSpells
			go spells.run(ctx)
			widensAfter := func(periods int, loading time.Duration) bool {
				for range periods {
					spells.noteLoad(time.Now().Add(-loading))
					time.Sleep(coldPeriod)
					synctest.Wait()
				}
				require.Equal(t, usual, cores.Count())
				return runtime.GOMAXPROCS(0) > usual
			}
			require.False(t, widensAfter(10, coldPeriod/2))
			require.Equal(t, operators == "", widensAfter(1, 3*coldPeriod))
			require.Equal(t, operators == "", widensAfter(warmPeriods-1, 0))
			require.False(t, widensAfter(1, 0))
			require.Equal(t, operators == "", widensAfter(1, 3*coldPeriod))
			stop()
			require.False(t, widensAfter(1, 3*coldPeriod))
		})
	}
}

func TestOnlyALongColdSpellCountsInFull(t *testing.T) {
	var spells coldSpells
	shareAfter := func(periods int, loading time.Duration) float64 {
		for range periods {
			spells.loading.Add(int64(loading))
			spells.wasCold()
		}
		return spells.share()
	}
	require.Zero(t, shareAfter(warmPeriods, coldPeriod/2))
	require.Less(t, shareAfter(warmPeriods/5, 3*coldPeriod), 0.2)
	require.InDelta(t, 0.99, shareAfter(5*warmPeriods, coldPeriod), 0.01)
	require.Less(t, shareAfter(5*warmPeriods, 0), 0.01)
}
