package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// In the first stories one disk is put back, and no copy of the cluster exists. No node may tell of a fork, and all must come to rest.

// The one fellow that heard the lost run has lost power before it had logged that.
func TestRunThatAFellowHasForgottenIsNoFork(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, fellow, victim := s.cast()
		bystander := s.others()[0]
		victim.backUp()
		s.cut(victim, owner, 6*time.Second)
		s.cut(victim, fellow, 1500*time.Millisecond)
		victim.restart(killed, 0)
		s.until("it takes part", func() bool { return victim.process != nil && victim.process.core.TakesPart() })
		fellow.stop(powerCut)
		s.runFor(2 * time.Second)
		bystander.stop(killed)
		victim.stop(powerCut)
		s.runFor(time.Second)
		fellow.start()
		s.putBack(victim)
		victim.start()
		s.runFor(5 * time.Second)
		bystander.start()
		s.runFor(10 * time.Second)
	})
}

// loseRunOfOneShard has n3 serve shard 0 with n4 and n5 in a run that is lost, and then shard 1 with n1 and n2.
func (s script) loseRunOfOneShard() (witnesses []*machine) {
	victim, witnesses := s.machine(3), s.machines[3:]
	s.place(0, 3, 4, 5)
	s.place(1, 1, 2, 3)
	s.rest()
	victim.backUp()
	for _, m := range s.machines[:2] {
		s.cut(victim, m, 4*time.Second)
	}
	victim.restart(killed, 0)
	s.runFor(2 * time.Second)
	s.insist(s.keys[0])
	for _, m := range witnesses {
		m.stop(killed)
	}
	victim.stop(powerCut)
	s.runFor(2 * time.Second)
	s.putBack(victim)
	victim.start()
	s.until("it takes part", func() bool { return victim.process != nil && victim.process.core.TakesPart() })
	return witnesses
}

func fiveNodesWithTwoShards() shape {
	shape := calmShape(5)
	shape.shards = 2
	return shape
}

func TestRunThatBothVotersOfOneShardSawIsNoFork(t *testing.T) {
	tellOn(t, fiveNodesWithTwoShards(), func(s script) {
		for _, m := range s.loseRunOfOneShard() {
			m.start()
		}
		s.runFor(10 * time.Second)
	})
}

// While the second witness is down, nothing can be decided. The node says so, and does not advise to give a disk up.
func TestOldDiskWaitsForTheFellowsOfItsWitness(t *testing.T) {
	tellOn(t, fiveNodesWithTwoShards(), func(s script) {
		witnesses := s.loseRunOfOneShard()
		witnesses[0].start()
		s.runFor(3 * timeout.Longest)
		report := s.machine(3).process.core.Report()
		s.Equal(witnesses[0].id, report.Accuser)
		s.True(report.Undecided)
		witnesses[1].start()
	})
}

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "fork-excused-beside-a-missed-voter", breaks: SameEntries, script: "TestCopyOfAnAbsentVoterShowsNoDiskToBeBehind", maskedByPast: true,
		file: "engine/shard/inquiry.go",
		old:  "return m.Votes() && m.ID != q.state.Replica && (!q.spoke(m) || q.waived(node))", new: "return false && m.Votes()",
	}, plantedBug{
		name: "fork-excused-beside-a-second-fork", breaks: SameEntries, script: "TestCopyOfAnAbsentVoterShowsNoDiskToBeBehind",
		file: "engine/liveness/fellows.go",
		old:  "return p.watched && p != to && !p.heeded()", new: "return false",
	})
}

// To n1 this looks like the stories above: it has rebooted, gone on by a statement about n3, and n3 remembers a run that it lacks.
// But n3 is from a copy, in which n2 either ran too or was done without.
func TestCopyOfAnAbsentVoterShowsNoDiskToBeBehind(t *testing.T) {
	before := func(s script) {
		s.lose(s.machine(3))
		s.machine(1).stop(powerCut)
	}
	for name, copied := range map[string][]int{"all ran": {1, 2, 3, 4, 5}, "one was done without": {1, 3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			tellForkOn(t, keepersShape(5), before, rehearseOn(copied...), func(s script, copied *world) {
				n1, n2, n3 := s.cast()
				n1.start()
				s.awaitOwner()
				wr := s.serve()
				// No other node that fails its marks may reach n3, or that alone would keep it from saying anything.
				for _, m := range s.others() {
					m.stop(killed)
				}
				if !copied.machine(n2.id).absent {
					s.sever(n2, n3)
				}
				s.bringBack(n3, copied, true)
				n3.start()
				for range 100 {
					if s.runFor(timeout.Longest / 20); len(n1.process.directory.Identity.Missed) > 0 {
						s.violate(SameEntries, "%v owns up to a run of the copy", n1)
					}
				}
				s.Equal(n3.id, n1.accuser())
				s.heal()
				s.giveUp(n3)
				s.startAll()
				s.rest()
				s.replays(n1, wr)
			})
		})
	}
}
