package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

func forSizes(t *testing.T, test func(*testing.T, *fleet), sizes ...int) {
	for _, size := range sizes {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			test(t, newFleet(t, size))
		})
	}
}

func TestTwoRegionsKeepTheTimeThroughAnOverload(t *testing.T) {
	forSizes(t, func(t *testing.T, f *fleet) {
		for i := 2; i < len(f.nodes); i += 3 {
			f.stop(i)
		}
		f.way = regions(round)
		f.run(5*time.Second, nil)
		require.InDelta(t, time.Minute, f.counted(func() { f.run(time.Minute, f.tells(0, 0)) }), float64(time.Second/10))

		// Round trips come to the longest in which nodes stay in contact.
		f.contact = timeout.Longest
		f.way = func(int, int) time.Duration { return time.Second + time.Duration(f.random.IntN(11))*round }
		f.run(time.Minute, f.tells(0, 0))

		f.way = regions(-1)
		f.run(Lead(len(f.nodes))+10*time.Second, nil)
		f.run(time.Second, func(m *machine) { require.True(t, m.Now().Stale, "a region alone is a minority") })
	}, 3, 9, 12, 60)
}

func TestWrongWallClocksOfAMinorityMoveNoTime(t *testing.T) {
	forSizes(t, func(t *testing.T, f *fleet) {
		f.way = regions(round)
		for _, off := range []time.Duration{time.Hour, -time.Hour} {
			for i := 0; i < len(f.nodes); i += 3 {
				f.start(i, off)
			}
			f.run(5*time.Second, func(m *machine) { require.LessOrEqual(t, f.ahead(m), time.Second/10) })
			f.run(time.Minute, f.tells(0, 2*round))
		}
	}, 3, 9, 30)
}

func TestOneFastClockOfTwoMovesNoTime(t *testing.T) {
	f := newFleet(t, 2)
	f.start(0, time.Hour)
	f.stop(1)
	f.run(10*time.Second, func(m *machine) { require.Zero(t, m.Now().Cluster) })
	f.start(1, 0)
	f.run(5*time.Second, nil)
	f.run(time.Second, f.tells(0, round))
}

func TestOneOfTwoTellsTheTimeIfItHoldsAShardAlone(t *testing.T) {
	f := newFleet(t, 2)
	f.layout.Placements = []cluster.Placement{{Nodes: []cluster.NodeID{1}}}
	f.start(0, 0)
	f.stop(1)
	f.run(time.Minute, nil)
	f.run(time.Second, f.tells(0, round))
	f.stop(0)
	f.start(1, time.Hour)
	f.run(10*time.Second, func(m *machine) { require.Zero(t, m.Now().Cluster) })
}

func TestExactlyHalfDecideOnlyIfNoMoreAreHeard(t *testing.T) {
	f := newFleet(t, 4)
	f.start(0, time.Hour)
	f.start(3, time.Hour)
	f.way = regions(3 * round)
	f.run(5*time.Second, nil)
	f.run(time.Second, f.tells(0, 4*round))

	f = newFleet(t, 4)
	f.run(time.Second, nil)
	f.stop(2)
	f.stop(3)
	f.run(time.Minute, f.tells(0, round))
}

func TestLeapsOfOneClockDoNotAddUp(t *testing.T) {
	for _, leap := range []time.Duration{700 * time.Millisecond, 1900 * time.Millisecond, time.Hour} {
		f := newFleet(t, 3)
		f.run(time.Second, nil)
		ran := f.counted(func() {
			for range 100 {
				f.nodes[0].mono += leap
				f.nodes[0].wallOff += leap
				f.run(time.Second, func(m *machine) { require.LessOrEqual(t, f.ahead(m), timeout.Contact) })
			}
		})
		f.run(time.Second, f.tells(0, round))
		require.Less(t, ran, 102*time.Second)
		require.Equal(t, leap > time.Second, f.nodes[0].Now().Leapt > time.Minute, "waits are told of those that show")
	}
}

func TestAFastMonotonicClockGainsNothing(t *testing.T) {
	f := newFleet(t, 3)
	f.stop(2)
	f.nodes[0].gain = round / 10
	f.run(time.Second, nil)
	require.InDelta(t, time.Hour, f.counted(func() { f.run(time.Hour, f.tells(0, 2*round)) }), float64(time.Hour/drift+time.Second))
}

func TestTheTimeFollowsAStepOfAllWallClocksByAHundredth(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		f := newFleet(t, 3)
		f.run(time.Second, nil)
		f.each(func(_ int, m *machine) { m.wallOff = step })
		f.run(100*time.Second, nil)
		f.run(round, f.tells(step/3600, round))
		first := f.nodes[0]
		require.InDelta(t, (epoch + f.now + step).Microseconds(), first.Walls(), float64(round.Microseconds()))
		require.InDelta(t, max(-step, 0).Microseconds(), first.Ahead(), 2e6)
		require.Zero(t, first.Now().Jumped)
	}
}

func TestTheEndOfATieIsAJumpThatTheStopwatchLeavesOut(t *testing.T) {
	f := newFleet(t, 3)
	f.start(1, -time.Hour)
	f.stop(2)
	f.run(wariness*time.Microsecond, func(m *machine) { require.False(t, m.Now().Sure(), "the third may yet come") })
	f.run(time.Second, nil)
	f.run(10*time.Second, f.tells(-time.Hour, 2*round))
	_, err := f.nodes[0].Latest(nil)
	require.ErrorIs(t, err, ErrTied)

	f.start(2, 0)
	require.InDelta(t, time.Second, f.counted(func() { f.run(time.Second, nil) }), float64(round))
	f.run(time.Second, f.tells(0, round))
	require.InDelta(t, time.Hour.Microseconds(), f.nodes[0].Now().Jumped, 1e6)
}

func TestAStartOnSlowClocksGoesOnFromTheSavedTime(t *testing.T) {
	f := newFleet(t, 3)
	f.run(10*time.Second, nil)
	for i := range f.nodes {
		f.start(i, -time.Hour)
	}
	f.run(time.Second, nil)
	f.run(time.Second, f.tells(0, 3*round))
	_, err := f.nodes[0].Latest(nil)
	require.ErrorIs(t, err, ErrStepped)
	latest, err := f.nodes[0].Latest(new(2 * time.Hour))
	require.NoError(t, err)
	require.InDelta(t, (epoch + f.now + time.Hour).Microseconds(), latest, 1e6)
}

func TestRowsThatAreOlderThanTheLeaseDoNotCount(t *testing.T) {
	f := newFleet(t, 3)
	f.run(time.Second, nil)
	lease := Lease(f.layout.Window)
	f.way = regions(lease/2 + round)
	f.run(2*time.Second, nil)
	f.run(2*lease, func(m *machine) { require.True(t, m.Now().Stale) })
}

func TestOnlyAllNodesCoverTheLogs(t *testing.T) {
	f := newFleet(t, 3)
	f.run(time.Second, nil)
	first := f.nodes[0]
	require.GreaterOrEqual(t, first.Now().Covered, first.mono-2*round)

	f.nodes[1].Logged(first.Now().Cluster + 2e6)
	logged := first.mono
	f.run(time.Second, nil)
	require.LessOrEqual(t, first.Now().Covered, logged)
	f.run(2*time.Second, nil)
	require.Greater(t, first.Now().Covered, logged)

	f.stop(2)
	stopped := first.mono
	f.run(time.Second, nil)
	require.LessOrEqual(t, first.Now().Covered, stopped)
}

func TestTheLastNodeTellsTheTimeOnceTheOthersAreGone(t *testing.T) {
	f := newFleet(t, 3)
	f.stop(1)
	f.stop(2)
	f.run(10*time.Second, func(m *machine) { require.False(t, m.Now().Sure()) })
	f.layout.Nodes[1].Gone, f.layout.Nodes[2].Gone = true, true
	f.nodes[0].TakeMap(f.layout)
	f.run(time.Second, f.tells(0, 0))
}

func TestALargeClusterSendsTwoTablesAHeartbeat(t *testing.T) {
	f := newFleet(t, 120)
	f.run(5*time.Second, nil)
	f.tables = 0
	f.run(time.Second, func(m *machine) { require.Less(t, len(m.encoded), 4<<10) })
	require.Equal(t, len(f.nodes)*fanOut*int(time.Second/round), f.tables)
}

func TestAStartOnClocksNearTheEndOfIDsLeavesTheTimeAsItWas(t *testing.T) {
	f := newFleet(t, 3)
	for _, off := range []time.Duration{0, 183 * 365 * 24 * time.Hour, 0} {
		for i := range f.nodes {
			f.start(i, off)
		}
		f.run(5*time.Second, nil)
	}
	f.run(time.Second, f.tells(0, round))
}

func TestRowsThatARemovalMakesHalfAreNotWaitedOnAgain(t *testing.T) {
	f := newFleet(t, 5)
	f.run(5*time.Second, nil)
	for i := 2; i < 5; i++ {
		f.stop(i)
	}
	f.run(5*time.Second, nil)
	f.layout.Nodes = f.layout.Nodes[:4]
	f.each(func(_ int, m *machine) {
		require.False(t, m.Now().Sure())
		m.TakeMap(f.layout)
	})
	f.run(time.Second, f.tells(0, round))
}

// queueForTheFirst lets the queue on the way to the first node grow to a length.
func (f *fleet) queueForTheFirst(most time.Duration) {
	began := f.now
	f.way = func(_, to int) time.Duration {
		if to == 0 {
			return min((f.now-began)/2, most)
		}
		return 0
	}
}

func TestNoClientIsToldATimeThatLateRowsHoldBack(t *testing.T) {
	f := newFleet(t, 3)
	f.run(5*time.Second, nil)
	f.queueForTheFirst(time.Minute)
	f.run(24*time.Second, func(m *machine) {
		require.True(t, m.Now().Told() == 0 || f.ahead(m) >= -600*time.Millisecond, f.ahead(m))
		require.True(t, m.Now().Told() != 0 || m == f.nodes[0])
	})
	require.Less(t, f.ahead(f.nodes[0]), -2*time.Second)
	f.way = nil
	f.run(time.Second, nil)
	require.NotZero(t, f.nodes[0].Now().Told())
}

// Fences and floors rely on the lead.
func TestAFastClockBehindASlowLinkStaysWithinTheLead(t *testing.T) {
	f := newFleet(t, 3)
	f.run(5*time.Second, nil)
	f.queueForTheFirst(6 * time.Second)
	f.nodes[0].gain = round / 10
	f.run(2*time.Minute, func(m *machine) { require.LessOrEqual(t, f.ahead(m), Lead(3)) })
}

// An owner waits only 2 s for an id that was made from such a time.
func TestAFastClockBehindASlowLinkGainsOnlyThePatience(t *testing.T) {
	f := newFleet(t, 3)
	f.run(5*time.Second, nil)
	fast := f.nodes[0]
	fast.gain, fast.wallOff = round/12, 3*time.Second
	f.run(time.Minute, func(m *machine) {
		for i := range fast.inbox {
			fast.inbox[i].trip = 3600 * time.Millisecond // Only the way out is slow.
		}
		require.LessOrEqual(t, f.ahead(m), time.Second+round)
	})
}

func TestBothHalvesTellTheTimeBesideASlowLink(t *testing.T) {
	for _, size := range []int{4, 6} {
		f := newFleet(t, size)
		f.run(5*time.Second, nil)
		began := f.now
		f.way = func(from, to int) time.Duration {
			if from%2 != to%2 {
				return (f.now - began) / 3
			}
			return 0
		}
		f.run(30*time.Second, func(m *machine) {
			f.tells(0, round)(m)
			require.NotZero(t, m.Now().Told())
		})
	}
}

func TestARebootOnAMendedClockEndsNoLongToken(t *testing.T) {
	f := newFleet(t, 3)
	for i := range f.nodes {
		f.start(i, time.Hour)
	}
	f.run(5*time.Second, nil)
	f.stop(1)
	f.stop(2)
	f.start(0, 0)
	f.run(time.Second, nil)
	require.Less(t, f.nodes[0].Reckoned(), uint64((epoch + 2*time.Hour).Microseconds()))
}

func TestNotesOfBothFormatsAreRead(t *testing.T) {
	var saved Saved
	// These are the time reached, its unwitnessed part, ahead, believed, behind, and the length of the skip.
	require.NoError(t, saved.Replay(codec.AppendUints(nil, 1000, 100, 7, 30, 500, 20)))
	require.Equal(t, Saved{Floor: 1000, Ahead: 7, Mark: 930, Legacy: Legacy{Reached: 1000, Owed: 120}}, saved)

	var again Saved
	require.NoError(t, again.Replay(New(1, 1, new(cluster.Map), saved).Save().Append(nil)))
	require.Equal(t, saved, again)
}

// A node that wakes from a long pause answers packets from before it, so what it passes on seems as old as those.
func TestARowThatComesLateByAThirdNodeDisplacesNoneThatCounts(t *testing.T) {
	f := newFleet(t, 3)
	f.way = func(from, to int) time.Duration {
		switch {
		case from == 0 && to == 1:
			return 2 * round
		case from == 2 && to == 1:
			return -1
		}
		return 0
	}
	f.run(5*time.Second, nil)
	healthy, woken := f.nodes[1], f.nodes[2]
	require.True(t, healthy.Now().Sure())

	healthy.Hear(3, Note{Table: woken.appendTable(nil, 2)}, Lease(f.layout.Window)+time.Second)
	f.run(time.Second, f.tells(0, 4*round))
}

func TestAClockThatIsBrieflySlowInAnOutageSetsNoTimeBack(t *testing.T) {
	f := newFleet(t, 3)
	f.layout.Window = 15 * time.Second
	f.each(func(_ int, m *machine) { m.TakeMap(f.layout) })
	f.run(5*time.Second, nil)
	f.way = func(int, int) time.Duration { return -1 }
	f.run(40*time.Second, nil)
	f.nodes[0].wallOff = -time.Hour
	f.run(time.Second, nil)
	f.nodes[0].wallOff = 0
	f.run(time.Second, nil)

	f.stop(2)
	f.way = nil
	f.run(5*time.Second, nil)
	f.run(5*time.Second, f.tells(0, time.Second))
}
