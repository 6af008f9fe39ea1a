package clock_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

const (
	noon   = uint64(1_800_000_000_000_000)
	second = uint64(time.Second / time.Microsecond)
	hour   = 3600 * second
	window = 15 * time.Minute
	keep   = time.Hour
	step   = 100 * time.Millisecond
)

// nodes returns a cluster of n, of which the clock under test is the first.
func nodes(n int) (all []cluster.Node) {
	for id := range cluster.NodeID(n) {
		all = append(all, cluster.Node{ID: id + 1})
	}
	return all
}

// rig runs a clock. All times are given as of its start, and move on with its monotonic clock.
type rig struct {
	*clock.Clock
	mono time.Duration
	// mostAnswer has a large cluster's roll bear out that it is noon.
	mostAnswer bool
}

func starting(saved clock.Saved) *rig { return &rig{Clock: clock.New(window, keep, saved)} }

// running returns a clock that has the time, which is noon.
func running() *rig {
	r := starting(clock.Saved{})
	r.hear(1, noon)
	return r
}

func wall(at uint64) clock.Reading { return clock.Reading{Wall: at} }

func timed(wall, at uint64) clock.Reading { return clock.Reading{Wall: wall, Cluster: at} }

// hear runs one round in a cluster of a size, with the node's own wall clock and its peers' readings.
func (r *rig) hear(size int, own uint64, peers ...clock.Reading) {
	for range 2 {
		// Only what was sent after a node lost the time counts.
		r.mono += step / 2
		r.Tick(r.mono, own+uint64(r.mono.Microseconds()))
	}
	passed := uint64(r.mono.Microseconds())
	for i, reading := range peers {
		if reading.Wall += passed; reading.Cluster != 0 {
			reading.Cluster += passed
		}
		r.Observe(cluster.NodeID(2+i), reading, time.Millisecond)
	}
	r.CallRoll(1, nodes(size))
	if r.mostAnswer {
		r.TakeRoll(clock.Roll{Borne: int64(noon + passed - second/2)})
	}
	r.Adjust(nodes(size))
}

func (r *rig) listen(d time.Duration, size int, own uint64, peers ...clock.Reading) {
	for range d / step {
		r.hear(size, own, peers...)
	}
}

// time returns cluster time as of the start, or 0 unless the node is sure of it.
func (r *rig) time() uint64 {
	if !r.Now().Sure() {
		return 0
	}
	return r.Now().Cluster - uint64(r.mono.Microseconds())
}

func (r *rig) asks(self cluster.NodeID, size int) (asked []cluster.NodeID) {
	r.ToAsk(self, nodes(size), func(id cluster.NodeID) { asked = append(asked, id) })
	return asked
}

func TestAMinorityOfClocksSetsNoTime(t *testing.T) {
	r := starting(clock.Saved{})
	r.listen(100*time.Second, 5, noon+hour, wall(noon+hour))
	require.Zero(t, r.time())
	require.Contains(t, r.asks(1, 5), cluster.NodeID(3))

	r.listen(100*time.Second, 5, noon+hour, wall(noon+hour), wall(noon))
	require.Equal(t, noon, r.time(), "the fast clocks are most of those heard, but not of all")
}

func TestAMajorityIsOfTheLargestMap(t *testing.T) {
	r, peer := starting(clock.Saved{}), wall(noon+hour)
	peer.Nodes = 5
	r.listen(100*time.Second, 3, noon+hour, peer)
	require.Zero(t, r.time())
}

func TestOnlyAMajorityOfClocksSteers(t *testing.T) {
	for _, test := range []struct {
		own   uint64
		heard []clock.Reading
		want  uint64
	}{
		{noon + hour, nil, noon},
		{noon + hour, []clock.Reading{wall(noon + hour), wall(noon)}, noon},
		{noon - hour, []clock.Reading{wall(noon - hour), wall(noon)}, noon},
		{noon + hour, []clock.Reading{wall(noon + hour), wall(noon + hour)}, noon + second},
		{noon - hour, []clock.Reading{wall(noon - hour), wall(noon - hour)}, noon - second},
	} {
		r := running()
		r.hear(1, test.own)
		before := r.time()
		r.listen(100*time.Second, 5, test.own, test.heard...)
		require.Equal(t, test.want, r.time()+noon-before, "with %d here, and peers at %v", test.own, test.heard)
		require.Contains(t, r.asks(1, 5), cluster.NodeID(5), "the others might make a majority")
	}
}

func TestColdStartTakesTheMedianButNotBelowTheLog(t *testing.T) {
	for logged, want := range map[uint64]uint64{0: noon, noon + second: noon + second - 200_000} {
		r := starting(clock.Saved{})
		r.Logged(logged)
		r.hear(5, noon+hour, wall(noon), wall(noon-hour))
		require.Zero(t, r.time())
		r.hear(3, noon+hour, wall(noon), wall(noon-hour))
		require.Equal(t, want, r.time())
	}
}

func TestRestartAdoptsThePeersTime(t *testing.T) {
	for _, stepped := range []uint64{noon + hour, noon - hour} {
		r := starting(clock.Saved{})
		r.hear(3, stepped, timed(stepped, noon))
		require.Equal(t, noon, r.time())
	}
}

func TestRestartTakesNoMinoritysTimeAgainstMostWallClocks(t *testing.T) {
	slept := timed(noon-hour, noon-hour)
	slewed := timed(noon+10*second, noon+10*second)
	slewed.Lead = 15_000
	for _, peer := range []clock.Reading{slept, slewed} {
		r := starting(clock.Saved{})
		r.hear(5, noon, peer)
		require.Zero(t, r.time())
		r.listen(time.Second, 5, noon, peer, wall(noon), wall(noon))
		require.Equal(t, noon, r.time())
	}
}

// The other that started has since taken the running node's time, but only its first reading was fresh.
func TestAnOldReadingDoesNotOutvoteARunningNode(t *testing.T) {
	r, running := starting(clock.Saved{}), timed(noon, noon)
	r.hear(3, noon+hour, running, wall(noon+hour))
	r.listen(time.Second, 3, noon+hour, running)
	require.InDelta(t, 0, r.time()-noon, 10_000)
}

func TestSteppedWallClocksMoveTimeByOnePercentAtMost(t *testing.T) {
	r := running()
	r.listen(100*time.Second, 1, noon+hour)
	require.InDelta(t, second, r.time()-noon, 1000)
}

func TestTimeDoesNotJumpAfterAPause(t *testing.T) {
	r := running()
	r.mono += 100 * time.Second
	r.listen(2*step, 1, noon+hour)
	require.InDelta(t, 0, r.time()-noon, 10_000)
}

func TestOneSteppedWallClockOfTwoMovesNothing(t *testing.T) {
	r := running()
	r.listen(time.Second, 2, noon+hour, timed(noon, noon))
	require.Equal(t, noon, r.time())
}

func TestAMajorityOverrulesANodesTime(t *testing.T) {
	const near = 700_000
	for _, test := range []struct {
		peers []uint64
		want  uint64
	}{
		{[]uint64{noon + hour}, noon},
		{[]uint64{noon + hour, noon + hour}, noon + hour},
		{[]uint64{noon - hour, noon}, noon},
		{[]uint64{noon - hour, noon - hour}, noon - hour},
		// In a tie it gives up what its own clock may have gained while it was alone, but no time that has surely passed.
		{[]uint64{noon - hour}, noon - 10_100_000/8},
		{[]uint64{noon - near}, noon - near},
	} {
		r := running()
		r.listen(10*time.Second, 3, noon)
		var peers []clock.Reading
		for _, theirs := range test.peers {
			peers = append(peers, timed(theirs, theirs))
		}
		r.hear(3, noon, peers...)
		require.Equal(t, test.want, r.time(), "with peers at %v", test.peers)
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
		require.Zero(t, starting(clock.Saved{}).Walls())
		r := running()
		var peers []clock.Reading
		for _, wall := range test.peers {
			peers = append(peers, timed(wall, noon))
		}
		r.hear(1+len(peers), test.own, peers...)
		require.Equal(t, test.want, r.Walls()-uint64(r.mono.Microseconds()), "with %d here, and peers at %v", test.own, test.peers)
	}
}

func TestOnlyAFewOfManyStartingNodesAskAllTheOthers(t *testing.T) {
	askers := func(size int, after time.Duration) (count int) {
		r := starting(clock.Saved{})
		r.listen(after+step, size, noon, wall(noon))
		for _, self := range nodes(size) {
			if asked := len(r.asks(self.ID, size)); asked > 1 {
				require.GreaterOrEqual(t, asked, size-2)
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

func TestANodeOfALargeClusterHearsAPanel(t *testing.T) {
	r, peer := running(), timed(noon, noon)
	r.mostAnswer = true
	r.listen(10*time.Second, 1000, noon, peer, peer)
	require.InDelta(t, 9, len(r.asks(1, 1000)), 1)
	require.Greater(t, r.Now().Recent, second)

	r.hear(1000, noon, peer, peer, peer, peer, peer, peer, peer, peer)
	require.Empty(t, r.asks(1, 1000))
	require.Zero(t, r.Now().Recent)
}

// A time that began early would have every node ask all the others, until it was steered right.
func TestLateReadingsDoNotStartTheTimeEarly(t *testing.T) {
	r := starting(clock.Saved{})
	r.hear(3, noon, wall(noon-250_000), wall(noon-200_000))
	require.Equal(t, noon, r.time())
}

func TestSmallLeapsAddUpWhileNobodyIsHeard(t *testing.T) {
	r := running()
	for _, stale := range []bool{false, true} {
		r.mono += 1500 * time.Millisecond
		r.hear(3, noon)
		require.Equal(t, stale, r.Now().Stale)
	}
}

func TestReadingsFromBeforeALeapDoNotBearItOut(t *testing.T) {
	for _, heardBetween := range []bool{false, true} {
		r := running()
		r.listen(time.Second, 3, noon, timed(noon, noon))
		r.mono += 1500 * time.Millisecond
		r.hear(3, noon)
		if heardBetween {
			r.hear(3, noon, timed(noon, noon))
		}
		r.mono += 1500 * time.Millisecond
		r.hear(3, noon)
		require.Equal(t, heardBetween, r.Now().Sure())
	}
}

func TestASmallLeapAtAStartMovesNoTime(t *testing.T) {
	const leap = 1_500_000
	r := starting(clock.Saved{})
	r.hear(5, noon, wall(noon), wall(noon))
	r.mono += leap * time.Microsecond
	r.hear(5, noon)
	require.Zero(t, r.time())
	r.listen(5*time.Second, 5, noon, wall(noon-leap), wall(noon-leap), wall(noon-leap))
	require.Equal(t, noon-leap, r.time())
}

func TestLateReadingsBearOutAPause(t *testing.T) {
	r := running()
	r.mono += time.Minute
	r.hear(3, noon)
	require.True(t, r.Now().Stale)
	r.Observe(2, timed(0, noon+uint64(r.mono.Microseconds())), time.Minute)
	r.Adjust(nodes(3))
	require.Equal(t, noon, r.time())
}

// lost is the reading of a peer that has lost the time, and whose clocks show noon.
func lost() clock.Reading {
	r := timed(noon, noon)
	r.Unsure = true
	return r
}

func TestAPanelThatLeaptTogetherProvesNothing(t *testing.T) {
	for _, leap := range []time.Duration{3 * time.Second, 24 * time.Hour} {
		for _, test := range []struct {
			size   int
			peers  []clock.Reading
			proves bool
		}{
			{11, slices.Repeat([]clock.Reading{lost()}, 4), false},
			{11, slices.Repeat([]clock.Reading{lost()}, 5), true},
			{1000, slices.Repeat([]clock.Reading{lost()}, 20), false},
			{1000, slices.Repeat([]clock.Reading{timed(noon, noon)}, 4), true},
		} {
			r := running()
			r.mono, r.mostAnswer = r.mono+leap, !test.peers[0].Unsure
			r.listen(20*time.Second, test.size, noon, test.peers...)
			require.Equal(t, test.proves || leap <= window/30, r.Now().Sure(), "with %d of %d", 1+len(test.peers), test.size)
			require.Equal(t, test.proves, r.Now().Passed() > noon+21*second)
		}
	}
}

func TestAFewGoOnAfterShortPausesButDestroyNothingByThem(t *testing.T) {
	const pause = 12 * time.Second
	r := running()
	goesOn := func() bool {
		r.mono += pause
		r.listen(2*time.Second, 5, noon, lost())
		return r.time() == noon
	}
	for range 2 {
		// Its lead from being cut off does not count.
		r.listen(10*time.Minute, 5, noon, timed(noon, noon))
		before := r.Now().Unproven
		require.True(t, goesOn())
		require.Greater(t, r.Now().Unproven, before+uint64(pause.Microseconds()))
	}
	require.False(t, goesOn(), "the pauses add up to more than half the grace")

	r.hear(5, noon, timed(noon, noon), timed(noon, noon))
	require.Zero(t, r.Now().Unproven)
	require.True(t, goesOn())
}

func TestAFewDoNotGoOnAfterALongPause(t *testing.T) {
	for _, size := range []int{5, 11} {
		r := running()
		r.mono += time.Hour
		r.listen(time.Minute, size, noon, lost())
		require.Zero(t, r.time())
	}
}

// together runs some nodes of five, which all hear each other.
func together(d time.Duration, walls func(int) uint64, some ...*rig) {
	for range d / step {
		for i, r := range some {
			r.mono += step
			r.Tick(r.mono, walls(i)+uint64(r.mono.Microseconds()))
		}
		for i, r := range some {
			for k, peer := range some {
				if k != i {
					r.Observe(cluster.NodeID(k+1), peer.Read(), time.Millisecond)
				}
			}
			r.Adjust(nodes(5))
		}
	}
}

func atNoon(int) uint64 { return noon }

func TestStallsThatAPeerRanThroughDoNotAddUp(t *testing.T) {
	pair := []*rig{running(), running()}
	together(5*time.Second, atNoon, pair...)
	for _, r := range pair {
		r.mono += 1700 * time.Millisecond
	}
	together(2*time.Second, atNoon, pair...)
	for turn := range 100 {
		stalled, other := pair[turn%2], pair[1-turn%2]
		// The node loses the time at every other stall, and has the last one on its count when it lends the time.
		for _, stall := range []time.Duration{500 * time.Millisecond, 1700 * time.Millisecond} {
			stalled.mono += stall
			other.listen(stall, 5, noon)
			together(2*time.Second, atNoon, pair...)
			require.Equal(t, noon, stalled.time(), "in turn %d", turn)
		}
	}
}

func TestSmallLeapsInTurnAddUp(t *testing.T) {
	pair := []*rig{running(), running()}
	together(5*time.Second, atNoon, pair...)
	for turn := range 400 {
		pair[turn%2].mono += 300 * time.Millisecond
		together(2*time.Second, atNoon, pair...)
	}
	truth := noon + 806*second
	for _, r := range pair {
		require.Less(t, r.Now().Cluster, truth+33*second)
	}
}

// Two of five gain on the truth while the others are down, and log their time. The others then start on right clocks.
func TestNodesThatReturnProveNoGainOfAFew(t *testing.T) {
	for name, gain := range map[string]func(few []*rig) time.Duration{
		"a leap": func(few []*rig) time.Duration {
			for _, r := range few {
				r.mono += 25 * time.Second
			}
			together(3*time.Second, atNoon, few...)
			return 25 * time.Second
		},
		"a long slew": func(few []*rig) time.Duration {
			together(88*time.Minute, atNoon, few...)
			return 8 * time.Minute
		},
	} {
		all := []*rig{running(), running()}
		gained := uint64(gain(all).Microseconds())
		require.Equal(t, noon, all[0].time(), name)
		walls := func(i int) uint64 { return noon - gained*uint64(min(i/2, 1)) }
		for range 3 {
			r := starting(clock.Saved{})
			r.mono, all = all[0].mono, append(all, r)
		}
		for range 50 {
			all[0].Logged(all[0].Now().Cluster)
			together(step, walls, all...)
			truth := noon - gained + uint64(all[0].mono.Microseconds())
			for i, r := range all {
				require.LessOrEqual(t, r.Now().Due(0, r.Now().Cluster), truth+second, "after %s, on node %d", name, i)
			}
		}
	}
}

// Each node hears only nine others, which fill its panel.
func TestARollCallReachesMostOfALargeCluster(t *testing.T) {
	const size = 40
	var all []*rig
	for range size {
		all = append(all, running())
	}
	run := func(linked int) (mostUnproven uint64) {
		for range 10 * time.Second / step {
			for i, r := range all[:linked] {
				r.mono += step
				r.Tick(r.mono, noon+uint64(r.mono.Microseconds()))
				r.CallRoll(cluster.NodeID(i+1), nodes(size))
			}
			for i, r := range all[:linked] {
				for k := 1; k <= 9; k++ {
					peer := (i + k) % linked
					r.Observe(cluster.NodeID(peer+1), all[peer].Read(), time.Millisecond)
					roll := all[peer].RollFor(cluster.NodeID(i + 1))
					encoded := codec.NewReader(roll.Append(nil))
					r.TakeRoll(clock.ReadRoll(&encoded))
				}
				r.Adjust(nodes(size))
				mostUnproven = max(mostUnproven, r.Now().Unproven)
			}
		}
		return mostUnproven
	}
	require.Less(t, run(size), second/10)
	require.Less(t, run(size/2+1), second/10)
	require.Empty(t, all[0].asks(1, size))
	require.Greater(t, run(size/2), second)
	require.NotEmpty(t, all[0].asks(1, size))
}

func TestAGapIsBelievedAsFarAsTheClocksStillInsist(t *testing.T) {
	r := starting(clock.Saved{Reached: noon, Witnessed: noon})
	r.listen(9*time.Minute, 1, noon+2*hour)
	require.InDelta(t, 2*hour, r.Now().Unproven, 1e6)
	require.Zero(t, r.Now().Refuted)

	r.listen(2*time.Minute, 1, noon+hour)
	require.InDelta(t, hour, r.Now().Unproven, 2e6)
	require.InDelta(t, hour, r.Now().Refuted, 2e6)
	require.InDelta(t, 2*hour, r.Now().Recent, 1e6)

	r.listen(6*time.Minute, 1, noon+hour)
	require.Zero(t, r.Now().Recent)
	require.InDelta(t, noon+hour+uint64(r.mono.Microseconds()), r.Save().Witnessed, 1e6)
}

func TestAStrayTimeRefutesNoGap(t *testing.T) {
	r := starting(clock.Saved{Reached: noon + second, Witnessed: noon - 10*second})
	r.listen(5*time.Second, 1, noon)
	require.Greater(t, r.Ahead(), second/2)
	require.Zero(t, r.Now().Refuted)
}

func TestWitnessedNeverGoesBack(t *testing.T) {
	r := starting(clock.Saved{Reached: noon, Witnessed: noon})
	r.listen(40*time.Second, 1, noon+400*second)
	require.InDelta(t, noon+40*second, r.Witnessed(), 2e6)
	r.listen(20*time.Second, 1, noon+400*second)
	seen := r.Witnessed()
	require.InDelta(t, noon+460*second, seen, 2e6)

	r.mono += 3 * time.Second
	r.hear(3, noon+400*second)
	require.True(t, r.Now().Stale)
	require.InDelta(t, seen, r.Witnessed(), 1e5, "it stands still while the time is lost")

	r.listen(7*time.Second, 1, noon+400*second)
	seen = r.Witnessed()
	r.listen(time.Second, 1, noon-hour)
	require.GreaterOrEqual(t, r.Witnessed(), seen)
	require.GreaterOrEqual(t, r.restarted(t).Witnessed(), seen)

	late := starting(clock.Saved{})
	late.hear(2, noon-hour, r.Read())
	require.GreaterOrEqual(t, late.Witnessed(), seen)
}

func TestAGapThatWasBelievedWaitsNoMore(t *testing.T) {
	const outage = 80 * second
	right, slow := wall(noon+outage), wall(noon-hour)
	r := starting(clock.Saved{Reached: noon, Witnessed: noon})
	r.listen(12*time.Second, 5, noon+outage, slow, slow, right, right)
	require.Zero(t, r.Now().Waiting)
	r.listen(5*time.Second, 5, noon+outage, slow, slow, right)
	require.Zero(t, r.Now().Waiting, "the clocks that are left are tied")
	r.listen(5*time.Second, 5, noon+outage)
	require.Zero(t, r.Now().Waiting, "too few are heard")

	r = r.restarted(t)
	r.listen(step, 1, noon+outage+30*second)
	require.Less(t, r.Now().Waiting, 12*second, "only the second outage is in doubt")
	r.listen(2*time.Second, 1, noon+outage+30*second)
	require.Zero(t, r.Now().Waiting)
	require.Greater(t, r.Now().Recent, outage)
}

func TestASkipIsKeptAsLongAsTheOutcomesBeforeIt(t *testing.T) {
	const behind = 100 * second
	r := running()
	r.listen(step, 3, noon, timed(noon+behind, noon))
	r.listen(5*time.Second, 3, noon)

	r = r.restarted(t)
	r.listen(time.Second, 1, noon+behind+20*second)
	require.InDelta(t, behind, r.Now().Skipped, 1e6, "the rest of the gap was an outage")

	r.listen(20*time.Minute, 1, noon+behind+20*second)
	later := noon + behind + 1300*second
	r = r.restarted(t)
	r.listen(20*time.Minute, 1, later)
	require.Zero(t, r.Now().Skipped)
	require.InDelta(t, behind, r.Now().Cluster-r.Now().Passed(), 1e6)

	r.listen(22*time.Minute, 1, later)
	require.Zero(t, r.Now().Owed)

	r = r.restarted(t)
	r.listen(time.Second, 1, later+hour)
	require.InDelta(t, behind, r.Now().Skip.Since(noon+second), 1e6, "records may last for longer than outcomes")
	require.Zero(t, r.Now().Skip.Since(noon-second))
	require.Zero(t, r.Now().Skip.Since(later))

	r.listen(step, 3, later+hour, timed(later+hour+5*second, later+hour))
	r = r.restarted(t)
	r.listen(time.Second, 1, later+2*hour)
	require.InDelta(t, 5*second, r.Now().Skip.Length, 1e6, "an old skip is not added to")
}

func TestAStartRefutesOnlyClocksThatItHasNotReached(t *testing.T) {
	for name, test := range map[string]struct {
		heard        []uint64
		start, skips uint64
	}{
		"one was fast":              {[]uint64{noon, noon + hour}, noon + 30*second, 0},
		"one may have been right":   {[]uint64{noon, noon + 20*second}, noon + 30*second, 20 * second},
		"one of two may have been":  {[]uint64{noon + 20*second, noon + hour}, noon + 30*second, 29 * second},
		"none bore the time out":    {[]uint64{noon - hour, noon + hour}, noon + 30*second, 29 * second},
		"the start is on slow ones": {[]uint64{noon, noon + hour}, noon - hour, second},
	} {
		r := running()
		r.listen(time.Second, 5, min(noon, test.heard[0]), timed(test.heard[0], noon), timed(test.heard[1], noon))
		r = r.restarted(t)
		r.Logged(noon + 2*second)
		r.hear(1, test.start)
		require.InDelta(t, test.skips, r.Now().Skip.Since(noon+second/2), 2e5, name)
	}
}

func TestARestoreMakesUpForTheOldClustersLag(t *testing.T) {
	const behind, set = 1000 * second, noon + second/2
	settings, later := cluster.Settings{Window: window, KeepOutcomes: keep}, noon+behind+20*second
	for name, test := range map[string]struct {
		ahead, skips uint64
		jumps        bool
	}{
		"after the jump":        {behind, behind, true},
		"before it":             {behind, behind, false},
		"beside one fast clock": {hour, 0, false},
	} {
		old := running()
		old.listen(time.Second, 3, noon, timed(noon+test.ahead, noon))
		if test.jumps {
			old = old.restarted(t)
			old.hear(1, later)
		}
		var lag cluster.Lag
		for _, node := range []*rig{running(), old.restarted(t), running()} {
			lag = clock.MergeLags(settings, lag, node.Lag())
		}

		r := starting(clock.Saved{})
		r.Inherit(clock.SkipOf(settings, lag, int64(later)), later)
		r.hear(1, later)
		now := r.Now()
		surely, _ := now.Aged(set, now.Cluster)
		for _, passed := range []uint64{surely, now.Passed(), now.Due(set, now.Cluster)} {
			require.LessOrEqual(t, passed, now.Cluster-test.skips, name)
		}
		require.Equal(t, now.Cluster-test.skips, now.Due(set, now.Cluster), name)
		require.Equal(t, now.Cluster, now.Due(now.Cluster, now.Cluster), "a new deadline makes up for nothing")

		r.listen(window+window/10, 1, later)
		require.Zero(t, r.Now().Recent, name)
		require.Equal(t, test.skips, r.Now().Owed, name)
		require.Equal(t, test.skips, r.Lag().Skip.Since(set), name)
	}
}

func TestALagMayHaveBegunBeforeItShowed(t *testing.T) {
	r := starting(clock.Saved{Reached: noon, Witnessed: noon})
	r.listen(20*time.Second, 1, noon-hour)
	r.listen(5*time.Second, 1, noon+100*second)

	r = r.restarted(t)
	r.listen(time.Second, 1, noon+130*second)
	require.InDelta(t, 100*second, r.Now().Skip.Since(noon+5*second), 2e6, "a deadline from while the clocks were slow")
}

func TestMendedClocksMayHaveBeenSlowAllAlong(t *testing.T) {
	for name, test := range map[string]struct {
		slow     uint64
		restarts bool
	}{
		"by less than the outage":  {40 * second, false},
		"and through a restart":    {40 * second, true},
		"by more, through another": {hour, true},
	} {
		const right = noon + 100*second
		r := starting(clock.Saved{Reached: noon, Witnessed: noon})
		r.listen(time.Second, 1, right-test.slow)
		set, behind := r.Now().Cluster, right-r.time()
		r.listen(9*time.Second, 1, right-test.slow)
		wall := right
		if test.restarts {
			r, wall = r.restarted(t), wall+10*second
			r.listen(10*time.Second, 1, wall-test.slow)
		}
		r.listen(5*time.Second, 1, wall)
		for range 2 {
			r, wall = r.restarted(t), wall+30*second
			r.listen(time.Second, 1, wall)
			require.InDelta(t, behind, r.Now().Skip.Since(set), 1e6, name)
			require.Zero(t, r.Now().Skip.Since(r.Now().Cluster), name)
			require.Zero(t, r.Now().Skip.Since(0), "the patrol goes by that")
		}
	}
}

func TestAnOldDeadlineMakesUpForUndatedJumpsAlone(t *testing.T) {
	r := running()
	old := r.Now().Cluster
	r.listen(5*time.Second, 1, noon)
	r.listen(2*time.Second, 1, noon+5*second)
	r = r.restarted(t)
	r.listen(time.Second, 1, noon+20*second)
	require.InDelta(t, 5*second, r.Now().Skip.Since(old), 1e5)

	for _, right := range []uint64{noon + 60*second, noon + 3*hour, noon + 6*hour} {
		r = r.restarted(t)
		r.listen(time.Second, 1, right-40*second)
		r = r.restarted(t)
		r.listen(6*time.Second, 3, right, wall(noon-hour))
		set := r.Now().Cluster
		r.hear(3, right, wall(noon-hour), wall(right))
		require.Greater(t, r.Now().Skip.Since(set), 35*second)
		require.InDelta(t, 5*second, r.Now().Skip.Since(old), 1e5)
	}
}

func TestATieOutlastsARestart(t *testing.T) {
	const right = noon + 100*second
	r := starting(clock.Saved{Reached: noon, Witnessed: noon})
	r.listen(6*time.Second, 3, right, wall(noon-hour))
	set := r.Now().Cluster
	r.listen(4*time.Second, 3, right, wall(noon-hour))

	saved := r.Save()
	saved.Witnessed = saved.Reached
	r = starting(saved)
	r.listen(6*time.Second, 3, right+10*second, wall(noon-hour))
	behind := right + 10*second - r.time()
	r.hear(3, right+10*second, wall(noon-hour), wall(right+10*second))
	require.InDelta(t, behind, r.Now().Skip.Since(set), 1e6)
	require.Zero(t, r.Now().Skip.Since(noon-second), "one slow clock holds up no older deadline")
}

func TestTheJumpThatEndsATieIsMadeOnce(t *testing.T) {
	const right = noon + 100*second
	r := starting(clock.Saved{Reached: noon, Witnessed: noon})
	r.listen(6*time.Second, 3, noon-hour, wall(right))
	tied := timed(right, r.time())
	tied.Gap.Tied, tied.Behind = true, r.Save().Behind
	r.hear(3, noon-hour, tied, tied)
	require.Equal(t, right, r.time())

	set := r.Now().Cluster
	r.listen(time.Second, 3, noon-hour, tied, tied)
	require.Equal(t, right, r.time())
	require.Zero(t, r.Now().Skip.Since(set))
	require.InDelta(t, right-tied.Cluster, r.Now().Skip.Length, 2e5)

	tied.Gap.Tied = false
	r.hear(3, noon-hour, tied, tied)
	require.InDelta(t, tied.Cluster, r.time(), 1e4, "a majority that has run all along overrules it")
}

func TestANodeLearnsOfAJumpThatMostMadeWithoutIt(t *testing.T) {
	const behind = 50 * second
	r, plain, jumped := running(), timed(noon, noon), timed(noon, noon)
	jumped.Skip.Jump = clock.Jump{Length: int64(behind), Start: int64(noon - behind - second), End: int64(noon)}
	jumped.Gap = clock.Gap{Length: int64(behind), End: int64(noon)}
	r.listen(time.Second, 3, noon, jumped, plain)
	require.Zero(t, r.Now().Skip, "one node's word is not enough")

	r.hear(3, noon, jumped, jumped)
	require.Equal(t, behind, r.Now().Skip.Since(noon-behind))
	require.Equal(t, behind, r.Now().Skipped)
}

func TestOneNodeTellsOfAJumpThatItHasHeardMostMake(t *testing.T) {
	const behind = 50 * second
	jumped := timed(noon, noon)
	jumped.Skip.Jump = clock.Jump{Length: int64(behind), Start: int64(noon - behind - second), End: int64(noon)}
	for peer, want := range map[clock.Reading]uint64{jumped: behind, timed(noon, noon): 0} {
		witness := starting(clock.Saved{Reached: noon, Witnessed: noon, Skip: jumped.Skip})
		witness.listen(time.Second, 3, noon, wall(noon), wall(noon))
		witness.listen(time.Second, 3, noon, peer)
		witness.listen(5*time.Second, 3, noon) // That peer is down.

		away, word := running(), timed(noon, noon)
		word.Skip, word.Shared = witness.Read().Skip, witness.Read().Shared
		require.Equal(t, jumped.Skip, word.Skip)
		away.listen(5*time.Second, 3, noon, word)
		require.Equal(t, want, away.Now().Skip.Since(noon-behind))
	}
}

// inTie returns a node that has started beside a slow clock, with the third node unheard. The slow one has stopped since.
func inTie(right uint64) *rig {
	r := starting(clock.Saved{Reached: noon, Witnessed: noon})
	r.listen(6*time.Second, 3, right, wall(noon-hour))
	peer := timed(noon-hour, r.time())
	peer.Gap.Tied = true
	r.hear(3, right, peer)
	r.listen(3*time.Second, 3, right)
	return r
}

func TestAJumpOutlastsMeetingANodeThatWasCutOff(t *testing.T) {
	const right = noon + 100*second
	for name, test := range map[string]struct{ jumps, restarts bool }{
		"in the tie":               {false, false},
		"after the jump":           {true, false},
		"after a stop in the tie":  {false, true},
		"after a jump, and a stop": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, now := inTie(right), right
			set, behind := r.Now().Cluster, right-r.time()
			if test.jumps {
				r.hear(3, now, wall(now))
			}
			if test.restarts {
				r, now = r.restarted(t), now+20*second
			}
			r.listen(time.Second, 3, now, timed(now, now))
			require.Equal(t, now, r.time())

			away, word := starting(clock.Saved{}), r.Read()
			word.Wall, word.Cluster = now, now
			away.hear(1, now)
			away.hear(3, now, word)
			for _, n := range []clock.Now{r.Now(), away.Now()} {
				require.InDelta(t, behind, n.Skip.Since(set), 1e6)
				require.InDelta(t, behind, n.Skipped, 1e6)
				require.Zero(t, n.Skip.Since(noon-second))
			}
			require.Zero(t, r.Now().Skip.Since(r.Now().Cluster))
		})
	}
}

func TestAStartTellsAPausedNodeOfAJump(t *testing.T) {
	const right = noon + 100*second
	for name, test := range map[string]struct{ jumps, byAnother bool }{
		"after a stop in the tie":  {false, false},
		"after a jump, and a stop": {true, false},
		"through another node":     {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := inTie(right)
			set, behind := r.Now().Cluster, right-r.time()
			if test.jumps {
				r.hear(3, right, wall(right))
			}
			const now = right + 20*second
			r = r.restarted(t)
			peer := wall(now)
			if test.byAnother {
				peer.Caveats, r = r.Read().Caveats, starting(clock.Saved{Reached: noon, Witnessed: noon})
			}
			r.listen(2*time.Second, 3, now, peer)
			require.Equal(t, now, r.time())

			paused, word := starting(clock.Saved{}), r.Read()
			word.Wall, word.Cluster = now, now
			paused.hear(1, now)
			paused.hear(3, now, word)
			require.InDelta(t, behind, paused.Now().Skip.Since(set), 1e6)
		})
	}
}

func TestAStartKeepsNoJumpThatMostHadNoPartIn(t *testing.T) {
	const later = noon + 100*second
	jump := clock.Jump{Length: int64(50 * second), Start: int64(noon - 60*second), End: int64(noon)}
	fast := clock.Jump{Length: int64(hour), Start: int64(noon - 60*second), End: int64(noon + hour)}
	for name, saved := range map[string]clock.Saved{
		"its own":               {Skip: clock.Skip{Jump: jump}},
		"a clock ahead, no tie": {Behind: jump},
		"a tie by a fast clock": {Behind: fast, Tied: true},
	} {
		saved.Reached, saved.Witnessed = noon, noon
		r := starting(saved)
		r.hear(3, later, timed(later, later))
		require.Equal(t, later, r.time(), name)
		require.Zero(t, r.Now().Skip, name)
	}
}

func TestATieThatMostWereNotInLeavesNoJump(t *testing.T) {
	const right = noon + 100*second
	r := starting(clock.Saved{Reached: noon, Witnessed: noon})
	r.listen(6*time.Second, 3, right, wall(noon-hour))
	r.hear(3, right, timed(noon-hour, right), timed(right, right))
	require.Equal(t, right, r.time())
	require.Zero(t, r.Now().Skip)
}

func TestANodeThatIsTakenBackEndsNoTie(t *testing.T) {
	const right = noon + 30*second
	r, paused, tied := starting(clock.Saved{Reached: noon, Witnessed: noon}), timed(noon, noon), timed(right, noon+1000)
	tied.Gap.Tied = true
	r.listen(2*time.Second, 3, right, paused, wall(right))
	require.Equal(t, right, r.time())

	r.listen(time.Second, 3, right, tied, timed(noon, noon+2000))
	require.Equal(t, right, r.time(), "only the paused one has run all along")
	require.InDelta(t, 30*second, r.Now().Skip.Length, 1e6)
}

func TestEachDeadlineMakesUpForItsOwnJump(t *testing.T) {
	r, right := running(), noon
	var sets []uint64
	jump := func(length uint64) {
		r.listen(time.Second, 3, right, timed(right+length, right))
		sets = append(sets, r.Now().Cluster)
		r, right = r.restarted(t), r.Now().Cluster+length+second
		r.hear(1, right)
		r, right = r.restarted(t), right+2*hour
		r.hear(1, right)
	}
	jump(100 * second)
	jump(5 * second)
	require.InDelta(t, 100*second, r.Now().Skip.Since(sets[0]), 1e6)
	require.InDelta(t, 5*second, r.Now().Skip.Since(sets[1]), 1e6)
	require.Zero(t, r.Now().Skip.Since(sets[0]+hour))

	stale := r.Lag()
	jump(20 * second)
	merged := clock.MergeLags(cluster.Settings{Window: window, KeepOutcomes: keep}, r.Lag(), stale)
	require.Equal(t, r.Now().Skip, merged.Skip)
	for i, want := range []uint64{105 * second, 105 * second, 20 * second} {
		require.InDelta(t, want, merged.Skip.Since(sets[i]), 1e6, "all but the latest count as one")
	}
}

func TestARestoredClustersOwnJumpsCountFromItsFence(t *testing.T) {
	jump := func(length, end uint64) clock.Skip {
		return clock.Skip{Jump: clock.Jump{Length: int64(length), Start: int64(end - length), End: int64(end), Undated: int64(length)}}
	}
	for fence, want := range map[uint64]uint64{noon - 60*second: 50 * second, noon: 30 * second} {
		r := starting(clock.Saved{Reached: noon, Witnessed: noon, Skip: jump(20*second, noon-second)})
		for range 2 {
			r.Inherit(jump(30*second, noon-100*second), fence)
			r.hear(1, noon)
		}
		require.Equal(t, want, r.Now().Skip.Since(noon-110*second))
	}
}

func TestLogsAreKnownAsOfWhenAllWereHeard(t *testing.T) {
	peer := timed(noon, noon)
	peer.Logged = noon + second
	for heard, want := range map[int]time.Duration{4: time.Millisecond, 3: 3 * time.Second, 2: 10*time.Second + step} {
		r := running()
		r.listen(10*time.Second, 5, noon, slices.Repeat([]clock.Reading{peer}, heard)...)
		require.InDelta(t, want, r.Now().Unheard, float64(step), "with %d heard", heard)
		require.Equal(t, peer.Logged, r.Now().Logged)
	}
}

// restarted returns the clock of the node's next run.
func (r *rig) restarted(t *testing.T) *rig {
	var saved clock.Saved
	require.NoError(t, saved.Replay(r.Save().Append(nil)))
	return starting(saved)
}

// fence returns the latest time as of the start, or 0 if that needs an operator's word.
func (r *rig) fence(t *testing.T, wasAhead *time.Duration) uint64 {
	latest, err := r.Latest(wasAhead)
	if err != nil {
		require.ErrorIs(t, err, clock.ErrStepped)
		return 0
	}
	return latest - uint64(r.mono.Microseconds())
}

func TestAFenceCoversTheTimeAwayOnMendedClocks(t *testing.T) {
	for name, saved := range map[string]clock.Saved{"founded": {}, "started": {Reached: noon, Witnessed: noon}} {
		for _, test := range []struct {
			fast, away uint64
			asks       bool
		}{{hour, 60 * second, false}, {60 * second, hour, false}, {hour, 2 * hour, true}} {
			r := starting(saved)
			r.listen(time.Second, 1, noon+test.fast)
			r.listen(time.Second, 1, noon)
			r.listen(5*time.Second, 3, noon) // It is cut off before it stops.
			for range 2 {
				r = r.restarted(t)
				r.listen(time.Second, 1, noon+test.away)
				if test.asks {
					require.Zero(t, r.fence(t, nil), name)
					require.Equal(t, noon+test.away+hour, r.fence(t, new(time.Hour)), name)
				} else {
					require.InDelta(t, noon+test.fast+test.away, r.fence(t, nil), 2e6, name)
				}
			}
		}
	}
}

func TestClocksThatWentBackWhileTheNodeWasAwayLeaveItNoFence(t *testing.T) {
	r := running()
	for _, walls := range []uint64{noon - 10*second, noon + hour} {
		r = r.restarted(t)
		r.listen(time.Second, 1, walls)
		require.Zero(t, r.fence(t, nil))
	}
	require.Equal(t, noon+hour+60*second, r.fence(t, new(time.Minute)))
	r.Rejoined()
	require.Equal(t, noon+hour, r.fence(t, nil))
}

func TestSlowClocksThatWereMendedDoNotPutAFenceAhead(t *testing.T) {
	r := running()
	r.listen(time.Second, 1, noon-hour)
	r = r.restarted(t)
	r.listen(time.Second, 1, noon+60*second)
	require.Zero(t, r.fence(t, nil))
	require.Equal(t, noon+60*second, r.fence(t, new(time.Duration)))
}

func TestCaveatsReadBack(t *testing.T) {
	want := clock.Caveats{Nodes: 5, Unsure: true, Shared: true, Lead: 7, Paused: 6, Witnessed: noon, Believed: 4, Gap: clock.Gap{Length: 9, End: 11, Believed: 2}, Behind: clock.Jump{Length: 8, Start: 12, End: 13, Undated: 5}}
	want.Skip = clock.Skip{Jump: clock.Jump{Length: 3, Start: 1, End: 10, Undated: 2}, Earlier: clock.Jump{Length: 14, Start: 15, End: 16, Undated: 6}}
	r := codec.NewReader(want.Append(nil))
	require.Equal(t, want, clock.ReadCaveats(&r))
}
