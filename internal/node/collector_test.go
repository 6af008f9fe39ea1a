package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageFollowsTheLoadAndNotTheLiveHeap(t *testing.T) {
	const mib = 1 << 20
	c, allocated := collector{usual: 500 * mib}, 0.0
	garbage := func(live, perSecond float64) float64 {
		for range 200 {
			allocated += perSecond * mib * collectorPeriod.Seconds()
			c.observe(live*mib, allocated)
		}
		return live * float64(c.percent) / 100
	}
	require.InEpsilon(t, 200, garbage(50, 1), 0.06, "a small node stays small")
	require.InEpsilon(t, 500, garbage(150, 80), 0.06)
	require.InEpsilon(t, 500, garbage(300, 80), 0.06)
	require.InEpsilon(t, 1000, garbage(300, 250), 0.06, "a busy node does not collect more often for it")
	require.InEpsilon(t, 900, garbage(900, 1), 0.06, "a large heap is not marked over and over")
}
