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

// nodes returns a cluster of n, of which the clock under test is the first.
func nodes(n int) (all []cluster.Node) {
	for id := range cluster.NodeID(n) {
		all = append(all, cluster.Node{ID: id + 1})
	}
	return all
}

// listen runs a clock for 100 s, among five nodes. Those that it hears have no cluster time.
func listen(c *clock.Clock, own uint64, heard ...uint64) (off time.Duration, known bool) {
	const end = 100 * time.Second
	for mono := time.Duration(0); mono <= end; mono += time.Second {
		passed := uint64(mono.Microseconds())
		for i, wall := range heard {
			c.Observe(cluster.NodeID(2+i), clock.Reading{Wall: wall + passed}, mono)
		}
		c.Adjust(mono, own+passed, nodes(5))
	}
	now := c.At(end).Cluster
	return time.Duration(now-noon)*time.Microsecond - end, now != 0
}

func TestAMinorityOfClocksSetsNoTime(t *testing.T) {
	c := clock.New(0)
	_, known := listen(c, noon+hour, noon+hour)
	require.False(t, known)
	require.True(t, c.Wants(3))

	off, known := listen(clock.New(0), noon+hour, noon+hour, noon)
	require.True(t, known)
	require.Zero(t, off, "the fast clocks are most of those heard, but not of all")
}

func TestOnlyAMajorityOfClocksSteers(t *testing.T) {
	for _, test := range []struct {
		own   uint64
		heard []uint64
		want  time.Duration
	}{
		{noon + hour, nil, 0},
		{noon + hour, []uint64{noon + hour, noon}, 0},
		{noon - hour, []uint64{noon - hour, noon}, 0},
		{noon + hour, []uint64{noon + hour, noon + hour}, time.Second},
		{noon - hour, []uint64{noon - hour, noon - hour}, -time.Second},
	} {
		c := clock.New(0)
		c.Adjust(0, noon, nodes(1))
		off, _ := listen(c, test.own, test.heard...)
		require.Equal(t, test.want, off, "with %d here, and peers at %v", test.own, test.heard)
		require.True(t, c.Wants(5), "the others might make a majority")
	}
}

func TestColdStartTakesTheMedianButNotBelowTheLog(t *testing.T) {
	for logged, want := range map[uint64]uint64{0: noon, noon + 5: noon + 5} {
		c := clock.New(logged)
		c.Observe(2, clock.Reading{Wall: noon}, 0)
		c.Observe(3, clock.Reading{Wall: noon - hour}, 0)
		c.Adjust(0, noon+hour, nodes(5))
		require.Zero(t, c.At(0).Cluster)
		c.Adjust(0, noon+hour, nodes(3))
		require.Equal(t, want, c.At(0).Cluster)
	}
}

func TestRestartAdoptsThePeersTime(t *testing.T) {
	c := clock.New(0)
	c.Observe(2, clock.Reading{Wall: noon + hour, Cluster: noon}, 0)
	c.Adjust(0, noon+hour, nodes(1))
	require.Equal(t, noon, c.At(0).Cluster)
}

func TestSteppedWallClocksMoveTimeByOnePercentAtMost(t *testing.T) {
	c := clock.New(0)
	c.Adjust(0, noon, nodes(1))
	for mono := time.Second; mono <= 100*time.Second; mono += time.Second {
		c.Adjust(mono, noon+hour, nodes(1))
	}
	require.Equal(t, noon+101_000_000, c.At(100*time.Second).Cluster)
}

func TestTimeDoesNotJumpAfterAPause(t *testing.T) {
	c := clock.New(0)
	c.Adjust(0, noon, nodes(1))
	c.Adjust(100*time.Second, noon+hour, nodes(1))
	require.Equal(t, noon+100_010_000, c.At(100*time.Second).Cluster)
}

func TestOneSteppedWallClockOfTwoMovesNothing(t *testing.T) {
	c := clock.New(0)
	c.Adjust(0, noon, nodes(1))
	later := noon + 1_000_000
	c.Observe(2, clock.Reading{Wall: later, Cluster: later}, time.Second)
	c.Adjust(time.Second, later+hour, nodes(2))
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
		c.Adjust(0, noon, nodes(1))
		for i, theirs := range test.peers {
			c.Observe(cluster.NodeID(2+i), clock.Reading{Wall: theirs, Cluster: theirs}, 0)
		}
		c.Adjust(0, noon, nodes(1))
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
		c.Adjust(0, noon, nodes(1))
		for i, wall := range test.peers {
			c.Observe(cluster.NodeID(2+i), clock.Reading{Wall: wall, Cluster: noon}, 0)
		}
		c.Adjust(0, test.own, nodes(1+len(test.peers)))
		require.Equal(t, test.want, c.Walls(0), "with %d here, and peers at %v", test.own, test.peers)
	}
}

func TestOnlyAFewOfManyStartingNodesAskAllTheOthers(t *testing.T) {
	askers := func(size int, after time.Duration) (count int) {
		all := nodes(size)
		for _, self := range all {
			c := clock.New(0)
			c.Adjust(0, noon, all)
			asked := len(c.Askable(after, self.ID, all))
			require.Contains(t, []int{1, size}, asked)
			if asked == size {
				count++
			}
		}
		return count
	}
	require.Equal(t, 45, askers(45, 0))
	require.InDelta(t, 17, askers(120, 0), 2)
	require.Equal(t, 120, askers(120, 7*time.Second))
	require.InDelta(t, 4, askers(1000, time.Second), 2)
}

// A time that began early would have every node ask all the others, until it was steered right.
func TestLateReadingsDoNotStartTheTimeEarly(t *testing.T) {
	c := clock.New(0)
	c.Observe(2, clock.Reading{Wall: noon - 250_000}, 0)
	c.Observe(3, clock.Reading{Wall: noon - 200_000}, 0)
	c.Adjust(0, noon, nodes(3))
	require.Equal(t, noon, c.At(0).Cluster)
}
