package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/limit"
)

var (
	seedCount   = flag.Uint64("seeds", defaultSeeds, "how many seeds to run")
	firstSeed   = flag.Uint64("first", 1, "the first seed, or 0 for fresh ones")
	oneSeed     = flag.Uint64("seed", 0, "run this seed alone, and print its story")
	maxFailures = flag.Int("failures", 10, "stop after this many seeds have failed")
)

// seedsToReachAll is enough seeds to reach every mark.
const seedsToReachAll = 300

func TestMain(m *testing.M) {
	// A run keeps little and makes much garbage. A few keep much, and eleven times that would fill the machine.
	debug.SetGCPercent(1000)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), 8<<30))
	os.Exit(m.Run())
}

// tally sums the results of many runs.
type tally struct {
	sync.Mutex
	runs, failures int
	elapsed        time.Duration
	reached        map[Mark]int
}

// add reports whether to go on.
func (s *tally) add(result Result) bool {
	s.Lock()
	defer s.Unlock()
	s.runs++
	s.elapsed += result.Elapsed
	for mark, count := range result.Reached {
		s.reached[mark] += count
	}
	if result.Failure != nil {
		s.failures++
	}
	return s.failures < *maxFailures
}

func (s *tally) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d seeds, %d failed, %v of simulated time\n", s.runs, s.failures, s.elapsed.Round(time.Second))
	for _, mark := range slices.Concat(Marks, ClockMarks, AnyClockMarks, TightMarks, FollowUpMarks, PartMarks, PartDisasterMarks, FeedMarks, ChangeMarks, RecoveredMarks, ForkMarks, DarkMarks, AwayMarks, TrustMarks, RepairMarks, ImportMarks, TurnMarks, []Mark{FollowUpDeferred, OrderAcrossHomes, KeepersGivenUp, FollowUpRestored}) {
		fmt.Fprintf(&text, "%12d  %s\n", s.reached[mark], mark)
	}
	for _, mark := range storeMarks {
		if count := s.reached[mark]; count > 0 {
			fmt.Fprintf(&text, "%12d  %s\n", count, mark)
		}
	}
	return text.String()
}

// runSeeds runs seeds on all cores, for as long as each returns true.
func runSeeds(first, count uint64, each func(seed uint64, result Result) bool) {
	runEach(first, count, func(seed uint64) bool { return each(seed, Run(seed, nil)) })
}

func runEach(first, count uint64, run func(seed uint64) bool) {
	var taken atomic.Uint64
	var stop atomic.Bool
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count && !stop.Load(); n = taken.Add(1) {
				if !run(first + n - 1) {
					stop.Store(true)
				}
			}
		})
	}
	workers.Wait()
}

// checkSeeds fails the test for each seed that breaks a promise.
func checkSeeds(t *testing.T, first, count uint64) *tally {
	sum := &tally{reached: make(map[Mark]int)}
	runSeeds(first, count, func(seed uint64, result Result) bool {
		if result.Failure != nil {
			t.Errorf("-seed %d: %v", seed, result.Failure)
		}
		return sum.add(result)
	})
	return sum
}

// checkReached fails the test for each mark that no seed has reached, if enough have run to reach them all.
func (s *tally) checkReached(t *testing.T, enough int, marks ...Mark) {
	for _, mark := range marks {
		if s.runs >= enough && s.reached[mark] == 0 {
			t.Errorf("no seed reached this: %s", mark)
		}
	}
}

func TestSeeds(t *testing.T) {
	if *oneSeed != 0 {
		if failure := Run(*oneSeed, os.Stdout).Failure; failure != nil {
			t.Fatal(failure)
		}
		return
	}
	first := *firstSeed
	if first == 0 {
		first = uint64(time.Now().UnixMicro())
	}
	t.Logf("seeds from %d", first)
	sum := checkSeeds(t, first, *seedCount)
	t.Log(sum)
	sum.checkReached(t, seedsToReachAll, marksFrom(first)...)
}

// marksFrom returns what a family of seeds must reach. Those with a disaster have only mildFaults besides.
func marksFrom(first uint64) []Mark {
	switch {
	case first >= RecoveredFollowUpSeeds:
		return RecoveredMarks
	case first >= RestoredFollowUpSeeds:
		return []Mark{FollowUpRestored}
	case first >= DisasterSeeds:
		return DisasterMarks
	case first/ExpiringSeeds == ForkSeeds/ExpiringSeeds && first >= RehearsalSeeds:
		return RehearsalMarks
	case first/ExpiringSeeds == ForkSeeds/ExpiringSeeds:
		return ForkMarks
	case first/ExpiringSeeds == ClockSeeds/ExpiringSeeds && first >= TrustSeeds:
		return TrustMarks
	case first/ExpiringSeeds == ClockSeeds/ExpiringSeeds && first >= SettingSeeds:
		return SettingMarks
	case first/ExpiringSeeds == FollowUpSeeds/ExpiringSeeds && first >= ImportSeeds:
		return ImportMarks
	case first < CrowdedSeeds:
		return slices.Concat(Marks, ClockMarks)
	}
	return Marks
}

func TestCrowdedSeeds(t *testing.T) { checkSeeds(t, CrowdedSeeds, defaultSeeds/10) }

func TestClockSeeds(t *testing.T) {
	checkSeeds(t, ClockSeeds, defaultSeeds/3).checkReached(t, seedsToReachAll/3, slices.Concat(ClockMarks, AnyClockMarks)...)
}

func TestMixedClockSeeds(t *testing.T) { checkSeeds(t, MixedClockSeeds, defaultSeeds/10) }

func TestTightSeeds(t *testing.T) {
	checkSeeds(t, TightSeeds, defaultSeeds).checkReached(t, seedsToReachAll, TightMarks...)
}

func TestFollowUpSeeds(t *testing.T) { testFamily(t, FollowUpSeeds, FollowUpMarks) }

func TestRecoveredFollowUpSeeds(t *testing.T) { testFamily(t, RecoveredFollowUpSeeds, RecoveredMarks) }

func TestMixedSeeds(t *testing.T) { testFamily(t, MixedSeeds, nil) }

func TestChangeSeeds(t *testing.T) {
	checkSeeds(t, ChangeSeeds, defaultSeeds/3).checkReached(t, seedsToReachAll/3, ChangeMarks...)
}

func TestForkSeeds(t *testing.T) { testFamily(t, ForkSeeds, ForkMarks) }

func TestFeedSeeds(t *testing.T) { testFamily(t, FeedSeeds, FeedMarks) }

// Forwarded writes that were sent again filled each packet, and so were sent again. No acknowledgement got through.
func TestResendsLeaveRoomInAPacket(t *testing.T) { require.Nil(t, Run(FeedSeeds+2237, nil).Failure) }

// The long logs keep nothing, so followers were always one entry short of what their owners had dropped.
func TestConsumersCatchUpWithEmptyLogs(t *testing.T) {
	for _, seed := range []uint64{1799430833451025, 1799430849041609} {
		require.Nil(t, Run(seed, nil).Failure)
	}
}

// The shard logged the time at every tick, which left no room to blank its spent slots.
func TestSlotsAreSweptThoughEveryTickLogsTheTime(t *testing.T) {
	require.Nil(t, Run(SettingSeeds+21000127, nil).Failure)
}

// A client took its seq from a node whose time lagged by 3.8 s.
func TestALateTimeShortensNoOutcome(t *testing.T) {
	require.Nil(t, Run(TightSeeds+77000017, nil).Failure)
}

// A removal during a split made three nodes exactly half, and they waited for better rows.
func TestNodesThatARemovalMakesHalfTellTheTime(t *testing.T) {
	require.Nil(t, Run(RealStoreSeeds+90000039, nil).Failure)
}

// A shard with one voter sidelined and another lost had no owner 45 s after the faults.
func TestAShardWithASidelinedVoterGetsAnOwner(t *testing.T) {
	require.Nil(t, Run(ForkSeeds+Darkness+91001211, nil).Failure)
}

func testFamily(t *testing.T, first uint64, marks []Mark) {
	checkSeeds(t, first, defaultSeeds).checkReached(t, seedsToReachAll, marks...)
	require.Equal(t, Run(first, nil).Digest, Run(first, nil).Digest)
}

func TestRestoredFollowUpSeeds(t *testing.T) {
	sum := checkSeeds(t, RestoredFollowUpSeeds, *seedCount/5)
	t.Logf("%d seeds, in which %d follow-ups were still queued at the cut", sum.runs, sum.reached[FollowUpRestored])
	sum.checkReached(t, seedsToReachAll/5, FollowUpRestored)
}

func TestEveryLimitIsShrunkBySomeSeeds(t *testing.T) {
	require.Len(t, slices.Concat(limitMarks(&tightLimits), limitMarks(&followUpLimits), limitMarks(&feedLimits), limitMarks(&partLimits)), int(limit.Count))
}

func TestSeedsReplayExactly(t *testing.T) {
	t.Parallel()
	for seed := range defaultSeeds / 15 {
		var story strings.Builder
		first, second := Run(seed, nil), Run(seed, &story)
		require.Equal(t, first.Digest, second.Digest, "seed %d", seed)
		require.NotEqual(t, first.Digest, Run(seed+1000, nil).Digest)
	}
}

// n3 started on a fast clock, and gets the time back from rows that took two seconds one way, while most clocks are fast.
func TestAGuessAtASlowTripEndsNoToken(t *testing.T) {
	require.Nil(t, Run(TightSeeds+25003587, nil).Failure)
}

func TestAnOwnerThatMissedItsRemovalStepsDown(t *testing.T) {
	require.Nil(t, Run(RestoredFollowUpSeeds+90002393, nil).Failure)
}
