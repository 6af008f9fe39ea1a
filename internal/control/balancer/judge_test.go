package balancer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/placement"
	"github.com/parcelwise/waybill/internal/control/survey"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// world is a cluster whose owners and members carry out every edit at once.
type world struct {
	*catalog.State
	judge *judge
	now   time.Time
	dead  []cluster.NodeID
	// slow lists nodes whose catalog members never catch up.
	slow []cluster.NodeID
	// loads has the shards' requests a second, and lagging the nodes that leave their shards to the next replica.
	loads   map[int]float64
	lagging []cluster.NodeID
	// unready has the reports of the nodes whose replicas don't count.
	unready map[cluster.NodeID]cluster.Report
	// disks has how many replicas fill a node's disk. The others are vast.
	disks map[cluster.NodeID]int
}

func newWorld(nodes int) *world {
	w := &world{
		State: &catalog.State{Pins: map[uint32]uint64{}},
		judge: newJudge(Config{ReplaceAfter: time.Minute, MovesPerNode: 8, Logger: slog.New(slog.DiscardHandler)}),
	}
	w.Shards, w.Replicas = 48, 3
	for i := range nodes {
		w.Nodes = append(w.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Zone: fmt.Sprint(i % 3)})
	}
	for _, set := range placement.Found(w.Nodes, w.Settings) {
		w.Placements = append(w.Placements, cluster.Placement{Nodes: set})
	}
	w.Seats = placement.Seats(w.Nodes, nil, 3)
	return w
}

func (w *world) survey() *survey.Survey {
	seen := &survey.Survey{Map: &w.Map, Reports: map[cluster.NodeID]cluster.Report{}, Shards: make([]survey.Shard, w.Shards)}
	for _, n := range w.Nodes {
		if !slices.Contains(w.dead, n.ID) {
			seen.Reports[n.ID] = cluster.Report{Node: n.ID, Slow: slices.Contains(w.lagging, n.ID)}
		}
	}
	for i, p := range w.Placements {
		if live := without(p.Nodes, w.dead...); len(live) >= 2 {
			seen.Shards[i].Owner = append(without(live, w.lagging...), live...)[0]
			seen.Shards[i].OwnedShard = cluster.OwnedShard{Voters: p.Nodes, Settled: true, Revision: p.Revision, Load: w.loads[i]}
		}
	}
	for id, held := range seen.Needed() {
		if report, ok := seen.Reports[id]; ok {
			report.Replicas, report.Space = held, cluster.Space{Stored: uint64(held) << 20, Free: uint64(cmp.Or(w.disks[id], 1<<20)-held) << 20}
			seen.Reports[id] = report
		}
	}
	for id, report := range w.unready {
		seen.Reports[id] = report
		for i := range seen.Shards {
			if shard := &seen.Shards[i]; slices.Contains(shard.Voters, id) {
				shard.Disks = make([]cluster.DiskID, len(shard.Voters))
				shard.Disks[slices.Index(shard.Voters, id)] = 1
			}
		}
	}
	return seen
}

// run lets d pass in 50 rounds, and returns the number of edits.
func (w *world) run(d time.Duration) (edits int) {
	for range 50 {
		w.now = w.now.Add(d / 50)
		if decided := w.judge.decide(w.now, w.State, w.survey(), without(w.Seats, w.slow...)); !decided.empty() {
			decided.apply(w.State)
			edits++
		}
	}
	return edits
}

func (w *world) holds(id cluster.NodeID) int { return w.survey().Needed()[id] }

func TestDeadNodeIsReplacedOnlyAfterTheSetTime(t *testing.T) {
	w := newWorld(6)
	require.Zero(t, w.run(time.Hour))
	w.dead = []cluster.NodeID{1}
	require.Zero(t, w.run(59*time.Second))
	w.run(time.Minute)
	require.Zero(t, w.holds(1))
	require.ElementsMatch(t, []cluster.NodeID{2, 3, 4}, w.Seats)

	// Having been replaced, it doesn't count against replacing the next.
	w.dead = []cluster.NodeID{1, 2}
	w.run(3 * time.Minute)
	require.Zero(t, w.holds(2))

	w.dead = nil
	w.run(time.Minute)
	require.InDelta(t, 24, w.holds(1), 2)
}

// It may be catching up, or cut off from some owner.
func TestNodeThatIsBehindOnASoundDiskKeepsItsReplicas(t *testing.T) {
	w := newWorld(6)
	w.unready = map[cluster.NodeID]cluster.Report{1: {}}
	require.Zero(t, w.run(time.Hour))
	for range 10 {
		w.unready[1] = cluster.Report{DiskStuck: true}
		require.Zero(t, w.run(50*time.Second))
		w.unready[1] = cluster.Report{}
		require.Zero(t, w.run(5*time.Second))
	}
}

func TestNodeWhoseDiskStaysStuckIsReplaced(t *testing.T) {
	w := newWorld(6)
	w.unready = map[cluster.NodeID]cluster.Report{1: {DiskStuck: true}}
	require.Zero(t, w.run(59*time.Second))
	w.run(time.Minute)
	require.Zero(t, w.holds(1))
	require.Zero(t, w.run(time.Hour), "it was given a share again")

	w.unready[1] = cluster.Report{Readiness: cluster.Ready}
	w.run(time.Minute)
	require.InDelta(t, 24, w.holds(1), 2)

	w = newWorld(3)
	w.unready = map[cluster.NodeID]cluster.Report{1: {DiskStuck: true}}
	require.Zero(t, w.run(time.Hour), "no node can take its place")
}

// Like disks fill alike, so the others may have no room for its replicas either.
func TestNodeWithNoRoomForWhatItLacksIsNotEmptied(t *testing.T) {
	var report cluster.Report
	require.NoError(t, json.Unmarshal([]byte(`{"ready": true, "no_room": true}`), &report))
	w := newWorld(6)
	w.unready = map[cluster.NodeID]cluster.Report{1: report}
	require.Zero(t, w.run(time.Hour))
}

// relapse has a node stuck for as long as it holds anything, and returns how often it was given a share again.
func (w *world) relapse(id cluster.NodeID, d time.Duration) (tries int) {
	for end, held := w.now.Add(d), true; w.now.Before(end); w.run(50 * time.Second) {
		holds := w.holds(id) > 0
		if holds && !held {
			tries++
		}
		held, w.unready = holds, map[cluster.NodeID]cluster.Report{id: {DiskStuck: holds}}
	}
	return tries
}

func TestNodeThatIsStuckWithEachShareIsTriedEverMoreRarely(t *testing.T) {
	effort.SkipUnlessThorough(t)
	w := newWorld(4)
	require.Equal(t, 4, w.relapse(1, 3*time.Hour), "at once, and after 4, 16 and 64 minutes")
	require.Zero(t, w.holds(1))
	w.run(5 * time.Hour)
	require.Positive(t, w.holds(1), "it may have been mended")

	w = newWorld(4)
	w.relapse(1, time.Hour)
	require.Zero(t, w.holds(1))
	w.dead = []cluster.NodeID{2}
	w.run(3 * time.Minute)
	require.Equal(t, w.Shards, w.holds(1), "no other node can take the dead one's place")
}

func TestOneAnswerRestartsTheWait(t *testing.T) {
	w := newWorld(6)
	for range 3 {
		w.dead = []cluster.NodeID{1}
		require.Zero(t, w.run(50*time.Second))
		w.dead = nil
		require.Zero(t, w.run(time.Second))
	}
}

func TestNoReplacementWhenItCannotHelpOrManySeemDead(t *testing.T) {
	w := newWorld(3)
	w.dead = []cluster.NodeID{1}
	require.Zero(t, w.run(time.Hour))

	w = newWorld(12)
	w.dead = []cluster.NodeID{1, 4, 7, 10}
	require.Zero(t, w.run(time.Hour))
}

func TestDrainingMemberKeepsItsSeatUntilItsSuccessorVotes(t *testing.T) {
	w := newWorld(6)
	w.Nodes[0].Draining, w.slow = true, []cluster.NodeID{4}
	w.run(time.Minute)
	require.Zero(t, w.holds(1))
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 3, 4}, w.Seats)
	w.slow = nil
	w.run(time.Minute)
	require.ElementsMatch(t, []cluster.NodeID{2, 3, 4}, w.Seats)
}

func TestDrainingMemberKeepsItsSeatWhileItHasNoSuccessor(t *testing.T) {
	w := newWorld(4)
	w.Nodes[2].Draining, w.dead = true, []cluster.NodeID{4}
	w.run(time.Hour)
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 3}, w.Seats)
	w.dead = nil
	w.run(time.Minute)
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 4}, w.Seats)
}

func TestDrainingNodeTakesASeatThatNoOtherCan(t *testing.T) {
	w := newWorld(4)
	w.Nodes[2].Draining, w.dead = true, []cluster.NodeID{3, 4}
	w.run(time.Second)
	require.ElementsMatch(t, []cluster.NodeID{1, 2}, w.Seats, "a dead node could not be removed")
	w.dead = []cluster.NodeID{4}
	w.run(time.Second)
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 3}, w.Seats)
	require.Equal(t, 1, w.run(time.Hour), "only the owners are evened, once")
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 3}, w.Seats)
	require.Zero(t, w.run(time.Hour))

	w.Seats = []cluster.NodeID{1} // As a rebuild leaves them.
	w.run(time.Second)
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 3}, w.Seats)

	w.dead = nil
	w.run(time.Minute)
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 4}, w.Seats)
	require.Zero(t, w.run(time.Hour))
}

func TestDrainingMemberKeepsItsSeatIfItsSuccessorDiesBeforeItVotes(t *testing.T) {
	w := newWorld(4)
	w.Nodes[2].Draining, w.slow = true, []cluster.NodeID{4}
	w.run(time.Minute)
	w.dead = []cluster.NodeID{4}
	w.run(time.Hour)
	require.Subset(t, w.Seats, []cluster.NodeID{1, 2, 3})
	w.dead, w.slow = nil, nil
	w.run(time.Minute)
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 4}, w.Seats)
}

func TestSuccessorThatDiesBeforeItVotesMakesRoom(t *testing.T) {
	for nodes, want := range map[int][]cluster.NodeID{4: {1, 2, 3}, 5: {2, 3, 5}} {
		w := newWorld(nodes)
		w.Nodes[0].Draining, w.slow = true, []cluster.NodeID{4}
		w.run(time.Second)
		require.ElementsMatch(t, []cluster.NodeID{1, 2, 3, 4}, w.Seats)
		w.dead = []cluster.NodeID{1, 4} // The draining node is restarted.
		w.run(time.Second)
		w.dead = []cluster.NodeID{4}
		w.run(time.Second)
		require.ElementsMatch(t, want, w.Seats)
	}
}

// Without its seat it would be ready as soon as it is back, and an operator would take down one of two voters.
func TestNodeThatIsRestartedBeforeItsNewMemberVotesKeepsItsSeat(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		w := newWorld(nodes)
		w.slow, w.dead = []cluster.NodeID{3}, []cluster.NodeID{3}
		require.Zero(t, w.run(59*time.Second))
	}
}

func TestOperatorsMoveStandsForAWhile(t *testing.T) {
	w := newWorld(6)
	sameZone := []cluster.NodeID{1, 4, 2}
	w.Place(0, sameZone)
	w.Pins[0] = 1
	w.run(pinFor - time.Minute)
	require.Equal(t, sameZone, w.Placements[0].Nodes)
	w.run(10 * time.Minute)
	require.NotEqual(t, sameZone, w.Placements[0].Nodes)
	require.Empty(t, w.Pins)
}

// An overloaded node may be too late for surveys while it owns its shards and serves them.
func TestNodeThatMissedSurveysDoesNotLookIdle(t *testing.T) {
	w := newWorld(3)
	const late = cluster.NodeID(2)
	for second := range 90 {
		seen := w.survey()
		for i := range seen.Shards {
			seen.Shards[i].Load = 1000
			if second < 40 && seen.Shards[i].Owner == late {
				seen.Shards[i] = survey.Shard{}
				delete(seen.Reports, late)
			}
		}
		w.now = w.now.Add(time.Second)
		require.Empty(t, w.judge.decide(w.now, w.State, seen, w.Seats).changes, "second %d", second)
	}
}

// hotWorld has made room for shard 0, which alone is more than a node's share. It returns that shard's owner.
func hotWorld(t *testing.T) (*world, cluster.NodeID) {
	w := newWorld(12)
	w.loads = map[int]float64{}
	for shard := range w.Placements {
		w.loads[shard] = 600
	}
	w.loads[0] = 6000
	w.run(5 * time.Minute)
	hot := w.Placements[0].Nodes[0]
	require.Equal(t, 1, w.owns(hot))
	return w, hot
}

func (w *world) owns(id cluster.NodeID) (count int) {
	for _, shard := range w.survey().Shards {
		if shard.Owner == id {
			count++
		}
	}
	return count
}

func TestANewBalancerKeepsTheRoomForAHotShard(t *testing.T) {
	w, _ := hotWorld(t)
	w.judge = newJudge(w.judge.cfg)
	require.Zero(t, w.run(10*time.Second))
}

func TestAHotShardsOwnerDoesNotKeepASlowPeersShards(t *testing.T) {
	w, hot := hotWorld(t)
	inherited := slices.IndexFunc(w.Placements, func(p cluster.Placement) bool { return p.Nodes[1] == hot })
	slow := w.Placements[inherited].Nodes[0]
	w.lagging = []cluster.NodeID{slow}
	require.Greater(t, w.owns(hot), 1)
	w.run(time.Minute)
	require.Equal(t, 1, w.owns(hot))
	require.Zero(t, w.run(time.Minute))

	w.lagging = nil
	w.run(time.Minute)
	require.NotZero(t, w.owns(slow))
	require.Zero(t, w.run(time.Minute))
}

func TestPlacementOfACatalogThatWasGivenUpIsOvertaken(t *testing.T) {
	w := newWorld(3)
	seen := w.survey()
	seen.Shards[7].Revision = 1 << 20
	w.judge.decide(w.now, w.State, seen, w.Seats).apply(w.State)
	require.Greater(t, w.Placements[7].Revision, seen.Shards[7].Revision)
}

func TestOnlyASilentNodeThatHoldsNothingIsGone(t *testing.T) {
	w := newWorld(3)
	w.Nodes = append(w.Nodes, cluster.Node{ID: 4}, cluster.Node{ID: 5, Draining: true})
	w.dead = []cluster.NodeID{3, 4, 5}
	presentAfter := func(d time.Duration) int {
		w.now = w.now.Add(d)
		w.judge.decide(w.now, w.State, w.survey(), w.Seats).apply(w.State)
		return len(w.Present(1))
	}
	require.Equal(t, 4, presentAfter(0))
	require.Equal(t, 3, presentAfter(time.Minute))
	require.False(t, w.Nodes[2].Gone)
	require.Len(t, w.Present(4), 4)

	w.judge = newJudge(w.judge.cfg)
	require.Equal(t, 3, presentAfter(0))
	w.dead = nil
	require.Equal(t, 5, presentAfter(0))
}

func TestAZoneMayComeBackOneNodeAtATime(t *testing.T) {
	w := newWorld(9)
	had := w.holds(3)
	w.dead = []cluster.NodeID{3, 6, 9}
	w.run(time.Hour)
	for len(w.dead) > 0 {
		w.dead = w.dead[1:]
		w.run(50 * time.Second)
		require.Equal(t, had, w.holds(3))
	}
}

func TestANodeThatComesAndGoesPutsOffNoReplacementForLong(t *testing.T) {
	w := newWorld(12)
	for range 4 {
		w.dead = []cluster.NodeID{1, 4}
		w.run(40 * time.Second)
		w.dead = []cluster.NodeID{1}
		w.run(time.Second)
	}
	require.Zero(t, w.holds(1))
}

func TestTheFirstOfAZoneBackGetsNoMoreThanItsDiskHolds(t *testing.T) {
	w := newWorld(9)
	w.disks = map[cluster.NodeID]int{3: 30}
	w.dead = []cluster.NodeID{3, 6, 9}
	w.run(time.Hour)
	w.dead = w.dead[1:]
	w.run(time.Hour)
	require.Equal(t, 25, w.holds(3), "85% of its disk")
}

func TestASmallDiskPassesReplicasOnAndThenNothingMoves(t *testing.T) {
	for _, nodes := range []int{4, 6, 9} {
		w := newWorld(nodes)
		had := w.holds(1)
		w.disks = map[cluster.NodeID]int{1: had}
		w.run(time.Hour)
		require.InDelta(t, 0.85*float64(had), w.holds(1), 1)
		require.Zero(t, w.run(time.Hour))

		w.disks[1] = 1000
		w.run(time.Hour)
		require.InDelta(t, had, w.holds(1), 1)
	}
}

func TestDisksThatAreAllNearlyFullKeepWhatTheyHave(t *testing.T) {
	w := newWorld(6)
	w.disks = map[cluster.NodeID]int{1: 25, 2: 25, 3: 26, 4: 30, 5: 30, 6: 27}
	require.Zero(t, w.run(time.Hour))
}

func TestSmallZoneThatGoesDarkKeepsItsReplicas(t *testing.T) {
	w := newWorld(8)
	w.run(time.Minute)
	held := w.holds(3) + w.holds(6)
	w.dead = []cluster.NodeID{3, 6}
	w.run(time.Hour)
	require.Equal(t, held, w.holds(3)+w.holds(6))

	w.dead = []cluster.NodeID{3}
	w.run(time.Hour)
	require.Zero(t, w.holds(3))
}

func TestNoNodeIsListedAsGoneWhileAShardsVotersAreUnknown(t *testing.T) {
	w := newWorld(9)
	w.dead = []cluster.NodeID{9}
	w.run(time.Hour)
	require.True(t, w.Nodes[8].Gone)
	for _, gone := range []bool{true, false} {
		w.Nodes[8].Gone = gone
		seen := w.survey()
		seen.Shards[0] = survey.Shard{}
		require.Empty(t, w.judge.decide(w.now, w.State, seen, w.Seats).gone)
	}
}
