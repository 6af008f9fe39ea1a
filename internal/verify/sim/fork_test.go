package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// tellFork plays a story in which a cluster at rest is copied. Its shard is on n1, n2 and n3, and n1 owns it. The original is settled afterwards.
func tellFork(t *testing.T, nodes int, before, elsewhere func(script), after func(s script, copied *world)) {
	tellForkOn(t, calmShape(nodes), before, elsewhere, after)
}

func tellForkOn(t *testing.T, shape shape, before, elsewhere func(script), after func(s script, copied *world)) {
	t.Parallel()
	shape.window = 5 * time.Minute
	as := func(w *world) script { return script{world: w, Assertions: require.New(t)} }
	for seed, shape := range playsOf(shape) {
		result := fork{
			before: func(w *world) {
				w.runFor(2 * time.Second)
				w.place(0, []cluster.NodeID{1, 2, 3, 4, 5}[:shape.replicas]...)
				as(w).rest()
				before(as(w))
			},
			elsewhere: func(w *world) { elsewhere(as(w)) },
			after: func(w, copied *world) {
				w.noteFork()
				after(as(w), copied)
				w.settle()
			},
		}.play(shape, seed, nil)
		require.Nil(t, result.Failure, "timing %d: %v", seed, result.Failure)
	}
}

func stopN3(s script) { s.machine(3).stop(killed) }

func stopAll(s script) {
	for _, m := range s.machines {
		m.stop(killed)
	}
}

// serve has whichever node owns the shard apply some writes, doing without the nodes that are absent.
func (s script) serve() (last *write) {
	s.awaitThat("the shard serves", func() bool { return !s.doWithout(isAbsent) && s.owner(0) != nil })
	s.runFor(2 * time.Second)
	for range 2 * maxUnapplied {
		last = s.apply(s.owner(0))
	}
	s.runFor(time.Second)
	return last
}

func rehearseOn(ids ...int) func(script) {
	return func(s script) {
		var copies []*machine
		for _, id := range ids {
			copies = append(copies, s.machines[id-1])
		}
		s.leave(true, copies...)
		s.startAll()
		s.serve()
	}
}

// giveUp is the step that status names for the side of a fork that is not wanted.
func (s script) giveUp(m *machine) {
	s.wipe(m)
	m.start()
}

// The copy of n3 passes every mark, as the real one has not run since. The others serve on, also after a restart.
func TestCopyOfAStoppedNodeStopsNobody(t *testing.T) {
	tellFork(t, 3, stopN3, rehearseOn(1, 2, 3), func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		wr := s.serve()
		s.bringBack(n3, copied, true)
		n3.start()
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
		n1.restart(killed, 0)
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
		if n1.accuser() != n3.id {
			s.violate(Liveness, "%v does not name the fork", n1)
		}
		s.replays(n2, wr)
		s.giveUp(n3)
	})
}

// Neither n1 nor the copy of n3 has a mark against the other.
func TestCopyThatDidWithoutOverrulesNobody(t *testing.T) { tellOfACopyThatDidWithout(t, "") }

// Only the ids of terms can name it. This is a test of its own, as a planted bug is tried without those.
func TestCopyThatDidWithoutIsCalledAFork(t *testing.T) { tellOfACopyThatDidWithout(t, "has forked") }

func tellOfACopyThatDidWithout(t *testing.T, unreadyFor string) {
	elsewhere := func(s script) {
		rehearseOn(2, 3)(s)
		for range 3 { // The copy's terms are later, so it would win.
			stopAll(s)
			s.machine(2).start()
			s.machine(3).start()
			s.serve()
		}
	}
	tellFork(t, 3, stopN3, elsewhere, func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		wr := s.serve()
		n2.stop(killed)
		s.bringBack(n3, copied, true)
		n3.start()
		s.runFor(2 * timeout.Longest)
		s.submitWrite(n1, s.stamped(n1))
		s.staysOwnerless()
		s.ErrorContains(n3.process.core.Ready(), unreadyFor)
		s.Contains(n3.process.core.Replica(0).WaitsFor(), n2.id)
		n2.start()
		s.awaitOwner()
		s.replays(n1, wr)
		s.giveUp(n3)
	})
}

// The copy went on without n1 unasked, as that had an empty disk there.
func TestCopyThatHadAnEmptyDiskOverrulesNobody(t *testing.T) {
	elsewhere := func(s script) {
		s.leave(false, s.machine(2), s.machine(3))
		s.replaceAbsent()
		s.startAll()
		s.serve()
	}
	tellFork(t, 3, stopN3, elsewhere, func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		wr := s.serve()
		n2.stop(killed)
		s.bringBack(n3, copied, true)
		n3.start()
		s.staysOwnerless()
		n2.start()
		s.awaitOwner()
		s.replays(n1, wr)
		s.giveUp(n3)
	})
}

// The disk of n1 has not served since the copy, so it is behind both histories. It must not pick the copy's.
func TestLaggingNodeDoesNotChoose(t *testing.T) {
	elsewhere := func(s script) {
		rehearseOn(1, 2, 3)(s)
		for range 3 { // The copy's terms are later.
			stopAll(s)
			s.startAll()
			s.serve()
		}
	}
	tellFork(t, 3, func(s script) { s.machine(1).stop(killed) }, elsewhere, func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		wr := s.serve()
		s.bringBack(n3, copied, true)
		n1.start()
		n3.start()
		s.staysOwnerless()
		s.Equal(n3.id, n2.accuser())
		s.giveUp(n3)
		s.awaitThat("n1 goes on", func() bool { return s.doWithout(func(m *machine) bool { return m == n3 }) })
		s.awaitOwner()
		s.replays(n1, wr)
	})
}

// Two disks of the copy meet one of the original. Each history stays whole, and the operator may still have the original's.
func TestBothHistoriesAreKept(t *testing.T) {
	tellFork(t, 3, func(script) {}, rehearseOn(1, 2, 3), func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		wr := s.serve()
		n2.stop(powerCut)
		original := n2.disk.image
		s.divided = true
		s.bringBack(n2, copied, true)
		s.bringBack(n3, copied, true)
		s.startAll()
		s.runFor(5 * timeout.Longest)
		s.ErrorContains(n1.process.core.Ready(), "the disk of n1 has forked")

		n2.stop(powerCut)
		n2.disk.image, n2.disk.foreign, s.divided = original, nil, false
		s.giveUp(n3)
		n2.start()
		s.awaitOwner()
		s.replays(n1, wr)
	})
}

// Nothing tells the originals from two disks that have gone back. Once the operator has chosen them, the copy is a fork.
func TestOperatorChoosesTheOriginalsThatHadNotServed(t *testing.T) {
	tellFork(t, 3, stopAll, rehearseOn(1, 2, 3), func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		s.bringBack(n3, copied, true)
		s.startAll()
		s.staysOwnerless()
		s.ErrorContains(n1.process.core.Ready(), "n3 remembers more of a waiting disk")
		n3.stop(killed)
		s.awaitThat("they go on", func() bool { return !s.doWithout(func(*machine) bool { return true }) && s.owner(0) != nil })
		wr := s.serve()
		n3.start()
		s.runFor(timeout.Longest)
		s.offerSnapshot(n3)
		s.runFor(timeout.Longest)
		s.serve()
		s.Equal(n3.id, n1.accuser())
		s.replays(n2, wr)
		s.giveUp(n3)
	})
}

// Two of the copies could not reach each other, and all three waited. So that of n3 is as good as the original.
func TestCopyThatNeverServedNeedsNoOperator(t *testing.T) {
	elsewhere := func(s script) {
		n1, n2, _ := s.cast()
		s.leave(true, s.machines...)
		s.cut(n1, n2, forGood)
		s.cut(n2, n1, forGood)
		s.startAll()
		s.runFor(3 * time.Second)
	}
	tellFork(t, 3, stopN3, elsewhere, func(s script, copied *world) {
		s.serve()
		s.bringBack(s.machine(3), copied, false)
	})
}

// offerSnapshot has any owner send one. It would send none to a member that stays silent, but one may have been on its way.
func (s script) offerSnapshot(to *machine) {
	if m := s.owner(0); m != nil {
		owner := m.process.core.Replica(0)
		member, _ := owner.Summary().Group.On(to.id, to.disk.id)
		owner.ToldLost(member.ID, raftlog.EntryID{})
	}
}

// meetNewerMember brings the copy of n3 back to a shard that has moved from n1 to n4. That was not in the copy, has no mark against it, and leads.
func meetNewerMember(t *testing.T, first func(script)) {
	tellFork(t, 4, stopN3, rehearseOn(1, 2, 3), func(s script, copied *world) {
		n3, n4 := s.machine(3), s.machine(4)
		s.serve()
		s.place(0, 4, 2, 3)
		s.awaitThat("n4 leads", func() bool { return s.owner(0) == n4 && s.machine(1).process.core.Replica(0) == nil })
		// A replica declines a snapshot that is not ahead of its log.
		for range 3 {
			s.serve()
		}
		first(s)
		s.bringBack(n3, copied, true)
		n3.start()
		s.runFor(timeout.Longest)
		s.offerSnapshot(n3)
		s.runFor(timeout.Longest)
		s.machine(2).start()
		s.serve()
		s.giveUp(n3)
	})
}

func TestCopyMeetsAMemberThatIsNewer(t *testing.T) { meetNewerMember(t, func(script) {}) }

func TestCopyMeetsAMemberThatIsNewerAndAnEmptyDisk(t *testing.T) {
	meetNewerMember(t, func(s script) {
		s.giveUp(s.machine(1))
		s.machine(2).stop(killed)
	})
}

// No disk that is left has a mark against the copy of n3. Its log is the longer, so Raft alone would acknowledge the real entries unseen.
func TestCopyWithALongerLogAcknowledgesNothingToNewMembers(t *testing.T) {
	elsewhere := func(s script) {
		rehearseOn(1, 2, 3)(s)
		for range 100 {
			s.apply(s.owner(0))
		}
		s.runFor(time.Second)
	}
	tellFork(t, 5, stopN3, elsewhere, func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		s.serve()
		s.place(0, 4, 5, 3)
		s.until("both have left", func() bool { return n1.process.core.Replica(0) == nil && n2.process.core.Replica(0) == nil })
		s.giveUp(n1)
		s.giveUp(n2)
		s.bringBack(n3, copied, true)
		n3.start()
		s.runFor(2 * timeout.Longest)
		s.serve()
		s.giveUp(n3)
	})
}

// A sound replica looks the same, if it has missed the move. It says whom it waits for.
func TestReplicaThatMissedAMoveWaitsForItsLastVoter(t *testing.T) {
	tell(t, 4, func(s script) {
		stays, leaves, away := s.cast()
		joins := s.others()[0]
		away.stop(killed)
		s.place(0, joins.id, stays.id, away.id)
		s.until("the replica is deleted", func() bool { return leaves.process.core.Replica(0) == nil })
		s.giveUp(leaves)
		stays.stop(killed)
		s.runFor(time.Second) // Its last packets would do.
		away.start()
		s.runFor(timeout.Longest)
		wr := s.stamped(joins)
		s.submitWrite(joins, wr)
		s.runFor(2 * timeout.Longest)
		s.Nil(wr.recorded)
		s.True(away.process.core.DoWithout(stays.id))
		s.insist(s.keys[0])
	})
}

// The copies have replaced n1, and would do so again. Only that of n2 has a mark against it.
func TestCopiesThatHadAnEmptyDiskLeaveTheRealOneAlone(t *testing.T) {
	elsewhere := func(s script) {
		s.leave(false, s.machine(2), s.machine(3))
		s.replaceAbsent()
		s.startAll()
		s.rest()
		s.place(0, 3, 2, 1)
		s.serve()
		s.serve()
	}
	tellFork(t, 3, stopN3, elsewhere, func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		s.serve()
		s.place(0, 3, 2, 1)
		n2.stop(powerCut)
		original := n2.disk.image
		s.divided = true
		s.bringBack(n2, copied, true)
		s.bringBack(n3, copied, true)
		s.startAll()
		s.runFor(5 * timeout.Longest)
		s.NotNil(n1.process.core.Replica(0))

		n2.stop(powerCut)
		n2.disk.image, n2.disk.foreign, s.divided = original, nil, false
		s.giveUp(n3)
		n2.start()
	})
}

// Only a disk that has replaced another has seen the lost run.
func TestOldDiskIsSeenOnlyByANewOne(t *testing.T) {
	tell(t, 3, func(s script) {
		lagging, witness, victim := s.cast()
		s.runFor(time.Second)
		victim.backUp()
		s.giveUp(witness)
		s.rest()
		lagging.stop(killed)
		victim.restart(killed, 0)
		wr := s.serve()
		s.cutPower()
		s.runFor(time.Second)
		s.putBack(victim)
		s.cut(lagging, victim, 2*timeout.Longest)
		s.startAll()
		s.awaitOwner()
		s.replays(lagging, wr)
	})
}

// The witness has run on copied files since the old disk saw it, as it would have in a rehearsal.
func TestOldDiskIsSeenOnlyByADirectoryThatWasMoved(t *testing.T) {
	for name, again := range map[string]int{"once": 0, "twice": 1} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				witness, victim, lagging := s.cast()
				lagging.stop(killed)
				victim.backUp()
				wr := s.apply(witness)
				victim.restart(killed, 0)
				s.runFor(3 * time.Second)
				witness.restart(killed, 0)
				witness.disk.copies++
				s.runFor(3 * time.Second)
				s.cutPower()
				s.putBack(victim)
				witness.disk.copies += again
				s.startAll()
				s.rest()
				s.replays(lagging, wr)
			})
		})
	}
}

// The one witness has restarted three times, and is away until the node has taken part again.
func TestEmptyNodeGoesBackAndItsWitnessRestarts(t *testing.T) {
	tell(t, 4, func(s script) {
		witness, first, second := s.cast()
		victim := s.others()[0]
		s.runFor(time.Second)
		victim.backUp()
		for _, m := range []*machine{first, second} {
			s.cut(victim, m, 10*time.Second)
		}
		victim.restart(killed, 0)
		for range 3 {
			s.runFor(2 * time.Second)
			witness.restart(killed, 0)
		}
		s.runFor(2 * time.Second)
		witness.stop(killed)
		victim.stop(powerCut)
		s.runFor(3 * time.Second)
		s.putBack(victim)
		victim.start()
		s.until("it has taken part", func() bool { return victim.process.directory.Identity.TakesPart() })
		witness.start()
		s.runFor(2 * timeout.Longest)
		s.place(0, witness.id, first.id, victim.id)
	})
}

// The witness holds no replica, so the disk makes up for its loss without it.
func TestStrangerSawFurtherThanTheVoters(t *testing.T) {
	tell(t, 4, func(s script) {
		_, first, victim := s.cast()
		stranger := s.others()[0]
		s.runFor(time.Second)
		victim.backUp()
		for _, m := range s.machines {
			if m != stranger {
				s.cut(victim, m, 2*time.Second)
			}
		}
		s.runFor(time.Second)
		s.submitWrite(first, s.stamped(first))
		s.runFor(time.Second / 2)
		stranger.stop(killed)
		victim.stop(powerCut)
		s.runFor(time.Second)
		s.putBack(victim)
		victim.start()
		s.until("it is ready", func() bool { return victim.process != nil && victim.process.core.Ready() == nil })
		stranger.start()
		s.runFor(2 * timeout.Longest)
	})
}

// The disk has gone back, and has gone on without the one node that could tell. That may hold writes of its own.
func TestSkippedWitnessKeepsItsHistory(t *testing.T) {
	tell(t, 3, func(s script) {
		witness, victim, lagging := s.cast()
		lagging.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		s.runFor(2 * time.Second)
		witness.stop(killed)
		victim.stop(powerCut)
		s.runFor(time.Second)
		s.putBack(victim)
		s.noteFork()
		victim.start()
		lagging.start()
		s.runFor(3 * time.Second)
		s.acceptLoss(victim, witness)
		s.until("the doubt is lifted", func() bool { return victim.process.core.Ready() == nil })
		victim.disk.harmed = false
		witness.start()
		s.runFor(2 * timeout.Longest)
		s.Equal(witness.id, victim.accuser())
		s.insist(s.keys[0])
		s.giveUp(witness)
	})
}

// Three of five serve, of which one went on without a fourth. That returns while the fifth is down.
func TestReturnOfASkippedNodeStopsNoShardThatServes(t *testing.T) {
	shape := calmShape(5)
	shape.replicas = 5
	tellOn(t, shape, func(s script) {
		skipped, down, rest := s.machines[0], s.machines[1], s.machines[2:]
		s.cutPower()
		skipped.absent = true
		s.startAll()
		s.awaitThat("all go on", func() bool {
			s.doWithout(isAbsent)
			return !slices.ContainsFunc(rest, func(m *machine) bool { return m.process.core.Ready() != nil })
		})
		down.stop(killed)
		s.runFor(2 * time.Second)
		skipped.absent = false
		skipped.start()
		s.runFor(timeout.Longest)
		s.insist(s.keys[0])
	})
}

// Each has gone on without the other.
func TestTwoNodesHaveSkippedEachOther(t *testing.T) {
	tell(t, 3, func(s script) {
		first, second, _ := s.cast()
		for _, pair := range [][2]*machine{{first, second}, {second, first}} {
			pair[0].stop(powerCut)
			pair[1].stop(powerCut)
			pair[0].absent, pair[1].absent = false, true
			pair[0].start()
			s.runFor(timeout.Longest)
			s.serve()
		}
		first.absent = false
	})
}

// The copy's replica heard the heartbeats of a member that is newer than the copy, and told a consumer that its cursor was rewound.
func TestCopyServesNoChangesUnderAStranger(t *testing.T) {
	require.Nil(t, Run(ForkSeeds+Darkness+100217, nil).Failure)
}
