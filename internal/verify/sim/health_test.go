package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// These are stories of what operators are told, and would take the next node away on.

func init() { plantedBugs = append(plantedBugs, plantedHealthBugs...) }

var plantedHealthBugs = []plantedBug{
	{
		name: "health-counts-a-dead-node", breaks: TrueAllClear, script: "TestLostDiskIsNotSettledUntilItIsMadeGood",
		file: "control/survey/safe.go",
		old:  "return s.Whole(shard) &&", new: "return s.Placed(shard) &&",
	},
	{
		name: "health-counts-a-laggard", breaks: TrueAllClear, script: "TestLaggardDoesNotCount",
		file: "engine/shard/count.go",
		old:  "match >= index && ", new: "",
	},
	{
		name: "health-laggard-is-ready", breaks: TrueAllClear, script: "TestLaggardDoesNotCount",
		file: "engine/core/health.go",
		old:  "s.replica.Behind() || ", new: "",
	},
	{
		name: "health-sleeper-is-ready", breaks: TrueAllClear, script: "TestSleeperIsNotReadyUntilItHasCaughtUp",
		file: "engine/core/standing.go",
		old:  "s.awayUntil = c.now.Mono + timeout.Contact", new: "",
	},
	{
		name: "health-counts-a-silent-replica", breaks: TrueAllClear, script: "TestReplicaThatCannotVoteDoesNotCount",
		file: "engine/shard/count.go",
		old:  " || !h.boot.SameBoot(t.env.Peers.Mark(m.ID.Node()))", new: "",
	},
	{
		name: "health-fenced-shard-serves", breaks: TrueAllClear, script: "TestFencedShardDoesNotCountAsServing",
		file: "control/survey/safe.go",
		old:  "!s.Shards[shard].Closed && ", new: "",
	},
	{
		name: "health-fenced-node-is-ready", breaks: TrueAllClear, script: "TestFencedShardDoesNotCountAsServing",
		file: "engine/core/standing.go",
		old:  "case s.health.fenced:", new: "case false:",
	},
}

func (s script) survey() *survey.Survey {
	seen := survey.New(s.layout())
	for _, m := range s.machines {
		if m.process != nil {
			seen.Add(m.process.core.Report())
		}
	}
	return seen
}

// throughout runs a check after every step.
func (s script) throughout(span time.Duration, check func()) {
	end := s.now + span
	s.runUntil(func() bool {
		check()
		return s.now >= end
	})
}

// demandShort demands that no signal takes a machine's replica for sound.
func (s script) demandShort(m *machine) {
	seen, owner := s.survey(), s.owner(0)
	switch {
	case seen.Settled(0) || owner != nil && !slices.Contains(seen.Missing(0), m.id):
		s.violate(TrueAllClear, "the survey counts %v", m)
	case owner != nil && owner.process.core.Stats().Short == 0:
		s.violate(TrueAllClear, "the owner counts %v", m)
	}
	s.demandUnready(m)
}

func (s script) demandUnready(m *machine) {
	if m.process != nil && m.process.core.Ready() == nil {
		s.violate(TrueAllClear, "%v is ready", m)
	}
}

func (s script) awaitAllClear() {
	s.rest()
	s.until("the shard is settled", func() bool { return s.survey().Settled(0) })
	s.Zero(s.owner(0).process.core.Stats().Short)
}

func TestLostDiskIsNotSettledUntilItIsMadeGood(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, lost, _ := s.cast()
		s.apply(owner)
		s.wipe(lost)
		check := func() {
			if s.survey().Settled(0) && (lost.process == nil || lost.process.core.Replica(0) == nil) {
				s.violate(TrueAllClear, "the shard is settled without %v", lost)
			}
		}
		s.throughout(3*time.Second, check)
		lost.start()
		s.throughout(3*time.Second, check)
		s.awaitAllClear()
	})
}

// fallBehind has a follower sleep through more than the log keeps, and holds up its snapshot.
func (s script) fallBehind(nap time.Duration) (laggard *machine) {
	owner, laggard, _ := s.cast()
	laggard.process.pause(nap)
	s.runFor(timeout.Contact + timeout.Heartbeat)
	for range 10 {
		s.apply(owner)
	}
	laggard.workDelay = 15 * time.Second
	s.until("it wakes", func() bool { return s.now > laggard.process.pausedUntil+10*time.Millisecond })
	return laggard
}

// The nap is too short for the node to take it for one, so it must go by what its leader says.
func TestLaggardDoesNotCount(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) {
		laggard := s.fallBehind(timeout.Behind - timeout.Heartbeat)
		s.runFor(timeout.Behind + 2*timeout.Contact)
		s.throughout(5*time.Second, func() { s.demandShort(laggard) })
		s.True(s.survey().Serves(0))
		laggard.workDelay = 0
		s.awaitAllClear()
	})
}

func TestSleeperIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) {
		laggard := s.fallBehind(5 * time.Second)
		s.throughout(8*time.Second, func() { s.demandShort(laggard) })
		laggard.workDelay = 0
		s.awaitAllClear()
	})
}

// The move can't end, as the node that it goes to is down.
func TestVoterThatIsMovingAwayStartsUnready(t *testing.T) {
	shape := keepingNoLog()
	shape.nodes, shape.founders = 4, 4
	tellOn(t, shape, func(s script) {
		owner, leaving, staying := s.cast()
		target := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m != owner && m != leaving && m != staying })]
		target.stop(killed)
		s.place(0, owner.id, staying.id, target.id)
		s.runFor(time.Second)
		leaving.stop(killed)
		s.runFor(2 * time.Second)
		for range 10 {
			s.apply(owner)
		}
		leaving.workDelay = 15 * time.Second
		leaving.start()
		s.throughout(5*time.Second, func() { s.demandUnready(leaving) })
		leaving.workDelay = 0
		target.start()
		s.awaitAllClear()
	})
}

// It has the whole log, and its node is live on the same disk. One that has lost its state to a bad block is silent alike.
func TestReplicaThatCannotVoteDoesNotCount(t *testing.T) {
	shape := calmShape(5)
	shape.replicas = 5
	tellOn(t, shape, func(s script) {
		_, rebooted, absent := s.cast()
		s.awaitAllClear()
		s.runFor(time.Second)
		absent.stop(killed)
		rebooted.stop(powerCut)
		rebooted.start()
		s.runFor(2 * time.Second)
		s.throughout(5*time.Second, func() { s.demandShort(rebooted) })
		s.ElementsMatch([]cluster.NodeID{rebooted.id, absent.id}, s.survey().Missing(0))
		absent.start()
		s.awaitAllClear()
	})
}

func TestFencedShardDoesNotCountAsServing(t *testing.T) {
	shape := calmShape(3)
	shape.window = 2 * time.Minute
	tellOn(t, shape, func(s script) {
		owner, first, second := s.cast()
		s.apply(owner)
		s.wipe(first)
		s.wipe(second)
		s.startAll()
		s.runFor(5 * time.Second)
		s.recoverLost()
		s.throughout(shape.window/15-time.Second, func() {
			if s.survey().Serves(0) {
				s.violate(TrueAllClear, "the shard is said to serve")
			}
			for _, m := range s.machines {
				s.demandUnready(m)
			}
		})
		s.True(s.survey().Settled(0))
		s.awaitAllClear()
		s.True(s.survey().Serves(0))
	})
}

// A rehearsal that was ended then leaves such a disk, and its copy would pass for the cluster's.
func TestRecoveredShardGivesNoBackupFromItsOneVoter(t *testing.T) {
	shape := calmShape(5) // The one voter needs half of the nodes for the time.
	shape.window = 15 * time.Second
	tellOn(t, shape, func(s script) {
		owner, first, second := s.cast()
		s.apply(owner)
		s.wipe(first)
		s.wipe(second)
		s.startAll()
		s.runFor(5 * time.Second)
		s.recoverLost()
		first.stop(killed)
		second.stop(killed)
		s.runFor(10 * time.Second)
		s.True(owner.process.core.Replica(0).Owns())
		s.Nil(owner.process.core.Source(0))
		s.startAll()
		s.awaitAllClear()
		s.NotNil(owner.process.core.Source(0))
	})
}

// An alarm that sounds in ordinary work would soon be ignored, and would take nodes out of a load balancer.
func TestWritesAndAFailoverRaiseNoFalseAlarm(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.awaitAllClear()
		for range 200 {
			s.submitWrite(owner, s.stamped(owner))
			s.throughout(20*time.Millisecond, func() { s.True(s.survey().Settled(0)) })
		}
		owner.stop(killed)
		s.throughout(5*time.Second, func() {
			s.NoError(first.process.core.Ready())
			s.NoError(second.process.core.Ready())
		})
		owner.start()
	})
}
