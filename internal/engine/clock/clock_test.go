package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

const (
	noon = uint64(1_800_000_000_000_000)
	hour = uint64(time.Hour / time.Microsecond)
)

func TestColdStartTakesTheMedianButNotBelowTheLog(t *testing.T) {
	for logged, want := range map[uint64]uint64{0: noon, noon + 5: noon + 5} {
		c := clock.New(logged)
		c.Observe(2, clock.Reading{Wall: noon}, 0)
		c.Observe(3, clock.Reading{Wall: noon - hour}, 0)
		c.Adjust(0, noon+hour, false)
		require.Zero(t, c.At(0).Cluster)
		c.Adjust(0, noon+hour, true)
		require.Equal(t, want, c.At(0).Cluster)
	}
}

func TestRestartAdoptsThePeersTime(t *testing.T) {
	c := clock.New(0)
	c.Observe(2, clock.Reading{Wall: noon + hour, Cluster: noon}, 0)
	c.Adjust(0, noon+hour, true)
	require.Equal(t, noon, c.At(0).Cluster)
}

func TestSteppedWallClocksMoveTimeByOnePercentAtMost(t *testing.T) {
	c := clock.New(0)
	c.Adjust(0, noon, true)
	for mono := time.Second; mono <= 100*time.Second; mono += time.Second {
		c.Adjust(mono, noon+hour, true)
	}
	require.Equal(t, noon+101_000_000, c.At(100*time.Second).Cluster)
}

func TestTimeDoesNotJumpAfterAPause(t *testing.T) {
	c := clock.New(0)
	c.Adjust(0, noon, true)
	c.Adjust(100*time.Second, noon+hour, true)
	require.Equal(t, noon+100_010_000, c.At(100*time.Second).Cluster)
}

func TestOneSteppedWallClockOfTwoMovesNothing(t *testing.T) {
	c := clock.New(0)
	c.Adjust(0, noon, true)
	later := noon + 1_000_000
	c.Observe(2, clock.Reading{Wall: later, Cluster: later}, time.Second)
	c.Adjust(time.Second, later+hour, true)
	require.Equal(t, later, c.At(time.Second).Cluster)
}

func TestAMajorityOverrulesANodesTimeAndATieGoesToTheEarlier(t *testing.T) {
	for _, test := range []struct {
		peers []uint64
		want  uint64
	}{
		{[]uint64{noon + hour}, noon},
		{[]uint64{noon + hour, noon + hour}, noon + hour},
		{[]uint64{noon - hour}, noon - hour},
		{[]uint64{noon - hour, noon}, noon},
		{[]uint64{noon - hour, noon - hour}, noon - hour},
	} {
		c := clock.New(0)
		c.Adjust(0, noon, true)
		for i, theirs := range test.peers {
			c.Observe(cluster.NodeID(2+i), clock.Reading{Wall: theirs, Cluster: theirs}, 0)
		}
		c.Adjust(0, noon, true)
		require.Equal(t, test.want, c.At(0).Cluster, "with peers at %v", test.peers)
	}
}

func TestWallsFollowsMostClocksAtOnce(t *testing.T) {
	for _, test := range []struct {
		own   uint64
		peers []uint64
		want  uint64
	}{
		{noon - hour, []uint64{noon, noon}, noon},
		{noon + hour, []uint64{noon, noon}, noon},
		{noon - hour, []uint64{noon}, noon},
		{noon + hour, []uint64{noon}, noon},
		{noon, []uint64{noon - hour, noon - hour}, noon - hour},
	} {
		c := clock.New(0)
		require.Zero(t, c.Walls(time.Second))
		c.Adjust(0, noon, true)
		for i, wall := range test.peers {
			c.Observe(cluster.NodeID(2+i), clock.Reading{Wall: wall, Cluster: noon}, 0)
		}
		c.Adjust(0, test.own, true)
		require.Equal(t, test.want, c.Walls(0), "with %d here, and peers at %v", test.own, test.peers)
	}
}
