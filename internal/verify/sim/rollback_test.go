package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func (s script) staysOwnerless() {
	s.runFor(5 * timeout.Longest)
	s.Nil(s.owner(0))
}

// putBack rolls a stopped node's disk back to its backup, beneath the file system.
func (s script) putBack(m *machine) {
	m.disk.image, m.disk.harmed = m.disk.backup.clone(s.dice, false), true
}

// runEmpty runs a stopped node on another machine's empty disk for a moment.
func (s script) runEmpty(m *machine) {
	old, kept := m.disk, m.kept
	m.replaceDisk()
	m.start()
	s.runFor(time.Second / 2)
	m.stop(powerCut)
	m.disk.gone, m.disk.harmed = true, true
	m.disk, m.kept, old.gone = old, kept, false
}

// leaveOneHolder leaves all nodes stopped, and an acknowledged write on one disk alone. No node that missed it has a mark against the other.
func (s script) leaveOneHolder(how ending) (wr *write, victim, holder, lagging *machine) {
	victim, holder, lagging = s.cast()
	lagging.stop(killed)
	s.runFor(time.Second)
	victim.backUp()
	wr = s.apply(victim)
	victim.stop(how)
	holder.stop(powerCut)
	s.runFor(time.Second)
	s.putBack(victim)
	return wr, victim, holder, lagging
}

func (s script) waitsForHolder(wr *write, holder *machine) {
	for _, m := range s.machines {
		if m != holder {
			m.start()
		}
	}
	s.staysOwnerless()
	holder.start()
	s.rest()
	s.replays(holder, wr)
}

func TestDiskGoesBackAtAReboot(t *testing.T) {
	tell(t, 3, func(s script) {
		wr, _, holder, _ := s.leaveOneHolder(powerCut)
		s.waitsForHolder(wr, holder)
	})
}

// The mark in the run folder was copied back with the files. Only their being copies shows anything.
func TestCopyComesBackWithItsMark(t *testing.T) {
	shape := calmShape(3)
	shape.window = 5 * time.Minute
	tellOn(t, shape, func(s script) {
		victim, holder, lagging := s.cast()
		lagging.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		kept := victim.kept
		wr := s.apply(victim)
		victim.stop(killed)
		holder.stop(powerCut)
		s.runFor(time.Second)
		s.putBack(victim)
		victim.disk.copies, victim.kept = victim.disk.copies+1, kept
		victim.start()
		lagging.start()
		s.runFor(time.Second)
		s.tempt(victim)
		s.waitsForHolder(wr, holder)
	})
}

func TestDiskGoesBackWhileItsMachineStaysUp(t *testing.T) {
	tell(t, 3, func(s script) {
		wr, _, holder, _ := s.leaveOneHolder(killed)
		s.waitsForHolder(wr, holder)
	})
}

// The witness has been restarted too, so it has had as many runs as a copy that was tried out. But the first of them was proven.
func TestDiskGoesBackAndItsWitnessIsRestartedAndMoved(t *testing.T) {
	tell(t, 3, func(s script) {
		victim, holder, lagging := s.cast()
		lagging.stop(killed)
		s.runFor(time.Second)
		victim.stop(killed)
		victim.backUp()
		holder.stop(killed)
		holder.start()
		victim.start()
		s.awaitOwner()
		wr := s.apply(victim)
		s.cutPower()
		s.runFor(time.Second)
		s.putBack(victim)
		holder.disk.copies++
		s.startAll()
		s.rest()
		s.replays(lagging, wr)
	})
}

// The one witness against the old disk is suspect itself, as its directory was moved.
func TestDiskGoesBackAndItsWitnessIsACopy(t *testing.T) {
	tell(t, 3, func(s script) {
		victim, holder, lagging := s.cast()
		lagging.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		wr := s.apply(victim)
		s.runFor(3 * time.Second)
		s.apply(victim) // The holder logs its marks with this.
		s.cutPower()
		s.runFor(time.Second)
		s.putBack(victim)
		holder.disk.copies++
		s.startAll()
		s.rest()
		s.replays(lagging, wr)
	})
}

// replacePeers moves a stopped node's shard to two other nodes, and wipes the two that it leaves.
func (s script) replacePeers(stays *machine, leave, join []*machine) {
	s.place(0, join[0].id, join[1].id, stays.id)
	for _, m := range leave {
		s.until("the replica is deleted", func() bool { return m.process.core.Replica(0) == nil })
	}
	for _, m := range leave {
		s.wipe(m)
		m.start()
	}
}

func TestRebootAfterBothPeersWereReplaced(t *testing.T) {
	tell(t, 6, func(s script) {
		owner, first, rebooted := s.cast()
		rebooted.stop(powerCut)
		s.replacePeers(rebooted, []*machine{owner, first}, s.others())
		rebooted.start()
		s.await(mendTime, rebooted.process.core.Ready)
	})
}

// The one holder is neither among the members that the old disk knows, nor in the placement.
func TestDiskGoesBackToReplacedPeers(t *testing.T) {
	shape := calmShape(6)
	shape.window = 3 * time.Minute
	tellOn(t, shape, func(s script) {
		owner, first, victim := s.cast()
		join := s.others()
		holder, lagging, next := join[0], join[1], join[2]
		victim.stop(powerCut)
		victim.backUp()
		s.replacePeers(victim, []*machine{owner, first}, join)
		victim.start()
		s.await(mendTime, victim.process.core.Ready)
		lagging.stop(killed)
		wr := s.apply(holder)
		holder.stop(killed)
		victim.stop(powerCut)
		s.place(0, lagging.id, next.id, victim.id)
		victim.layout = s.layout()
		lagging.start()
		s.runFor(time.Second)
		s.forgetMarks(victim)
		s.putBack(victim)
		s.waitsForHolder(wr, holder)
	})
}

// The holder is out of reach again just after it has answered, so only its word keeps the other two from electing an owner.
func TestHolderAnswersAndIsGone(t *testing.T) {
	tell(t, 3, func(s script) {
		wr, victim, holder, lagging := s.leaveOneHolder(powerCut)
		holder.start()
		lagging.start()
		s.runFor(timeout.Contact) // The two weigh each other's marks. The holder is in doubt, and gives nothing away.
		s.cut(holder, lagging, 5*timeout.Longest)
		s.cut(lagging, holder, 5*timeout.Longest)
		victim.start()
		s.until("it has had every word", func() bool {
			return victim.process == nil || !victim.process.core.Replica(0).Asks()
		})
		holder.stop(killed)
		s.waitsForHolder(wr, holder)
	})
}

// The disk forgets a vote, whose winner has led but has no entry to show for it.
func TestDiskGoesBackOnAVote(t *testing.T) {
	tell(t, 3, func(s script) {
		lagging, winner, victim := s.cast()
		s.runFor(time.Second)
		victim.backUp()
		winner.backUp()
		lagging.stop(killed)
		s.until("one has won", func() bool {
			if victim.process.core.Replica(0).Leads() {
				winner, victim = victim, winner
			}
			return winner.process.core.Replica(0).Leads()
		})
		s.cutPower()
		s.runFor(time.Second)
		s.putBack(victim)
		s.cut(winner, lagging, 10*time.Second)
		s.cut(lagging, winner, 10*time.Second)
		s.startAll()
		s.until("it has had every word", func() bool {
			return victim.process == nil || !victim.process.core.Replica(0).Asks()
		})
		winner.stop(killed)
		s.runFor(10 * time.Second)
		winner.start()
	})
}

func TestEmptyDiskDoesNotSpeakForTheLostOne(t *testing.T) {
	tell(t, 3, func(s script) {
		wr, victim, holder, lagging := s.leaveOneHolder(killed)
		sound := holder.disk
		holder.replaceDisk()
		s.startAll()
		s.staysOwnerless()
		s.ErrorContains(victim.process.core.Ready(), "waits for "+holder.String())
		holder.stop(powerCut)
		holder.disk.gone = true
		holder.disk, sound.gone = sound, false
		holder.start()
		s.rest()
		s.replays(lagging, wr)
	})
}

// The owner of an earlier term was only paused. It would overwrite the write, with the help of the disk that forgot the election.
func TestDiskGoesBackToAnOwnerThatWasPaused(t *testing.T) {
	tell(t, 3, func(s script) {
		zombie, victim, holder := s.cast()
		s.isolate(zombie, 12*time.Second)
		zombie.process.pause(12 * time.Second)
		s.runFor(10 * time.Millisecond)
		victim.backUp()
		s.runFor(3 * time.Second)
		wr := s.apply(holder)
		victim.stop(powerCut)
		s.forgetMarks(victim)
		s.putBack(victim)
		victim.start()
		s.until("the holder has had time to answer", func() bool { return s.now > zombie.process.pausedUntil-time.Second })
		s.cut(holder, zombie, 6*time.Second)
		s.cut(zombie, holder, 6*time.Second)
		s.cut(holder, victim, 6*time.Second)
		s.runFor(time.Second)
		for range 20 {
			s.submitWrite(zombie, s.stamped(zombie))
			s.runFor(200 * time.Millisecond)
		}
		s.rest()
		s.replays(zombie, wr)
	})
}

// moveAway has a node run on another machine, and leaves its directory on the first. The function that it returns starts that again.
func (s script) moveAway(m *machine) (goBack func()) {
	m.stop(killed)
	m.backUp()
	lingering := m.kept
	m.kept = identity.Kept{}
	m.start()
	return func() {
		s.putBack(m)
		m.kept = lingering
		m.start()
	}
}

// The first machine has stayed up, and its mark proves the old directory. Only a peer's memory of the later run can refute that.
func TestOldMachineMeetsAPeerThatHadNoTimeToLog(t *testing.T) {
	tell(t, 3, func(s script) {
		holder, victim, lagging := s.cast()
		s.cut(holder, lagging, 5*time.Second)
		lagging.stall(forGood)
		goBack := s.moveAway(victim)
		s.runFor(3 * time.Second)
		s.submitWrite(holder, s.stamped(holder))
		s.runFor(time.Second)
		lagging.stop(killed)
		s.cutPower()
		lagging.stalledUntil = 0
		s.runFor(time.Second)
		goBack()
		lagging.start()
		s.runFor(10 * time.Second)
		holder.start()
	})
}

func TestOldMachineAfterARunOnAnEmptyDisk(t *testing.T) {
	tell(t, 3, func(s script) {
		holder, victim, lagging := s.cast()
		goBack := s.moveAway(victim)
		s.rest()
		lagging.stop(killed)
		wr := s.apply(holder)
		holder.stop(killed)
		victim.stop(powerCut)
		lagging.start()
		s.runFor(time.Second)
		s.runEmpty(victim)
		lagging.stop(killed)
		goBack()
		s.waitsForHolder(wr, holder)
	})
}

// The disk goes back to before a move. Both members that it remembers answer, and neither has the write.
func TestDiskGoesBackToOtherMembers(t *testing.T) {
	tell(t, 4, func(s script) {
		victim, stays, leaves := s.cast()
		joins := s.others()[0]
		leaves.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		s.place(0, victim.id, stays.id, joins.id)
		s.runFor(15 * time.Second)
		stays.stop(killed)
		wr := s.apply(victim)
		victim.stop(powerCut)
		joins.stop(killed)
		stays.start()
		s.runFor(time.Second)
		s.forgetMarks(victim)
		s.putBack(victim)
		s.waitsForHolder(wr, joins)
	})
}

// forgetMarks runs a stopped node on more empty disks than its peers remember.
func (s script) forgetMarks(m *machine) {
	for range 6 {
		s.runEmpty(m)
	}
}

// The whole shard has moved on, and is then ordered back. One old member has a tombstone, and the other was away.
func TestDiskGoesBackToAShardThatHasLeft(t *testing.T) {
	tell(t, 7, func(s script) {
		victim, buried, away := s.cast()
		away.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		heirs := s.others()[:3]
		s.place(0, heirs[0].id, heirs[1].id, heirs[2].id)
		s.until("the replica is deleted", func() bool { return buried.process.core.Replica(0) == nil && victim.process.core.Replica(0) == nil })
		s.runFor(15 * time.Second)
		s.apply(heirs[0])
		victim.stop(powerCut)
		for _, m := range heirs {
			s.isolate(m, 45*time.Second)
		}
		s.place(0, victim.id, buried.id, away.id)
		s.runFor(15 * time.Second)
		victim.layout = s.layout()
		s.forgetMarks(victim)
		s.putBack(victim)
		s.startAll()
		s.runFor(30 * time.Second)
		s.rest()
		s.Equal(1, s.count(victim))
	})
}

// A snapshot of the volume from before the node's first run would found its replicas a second time.
func TestDiskGoesBackToBeforeItsFirstRun(t *testing.T) {
	tell(t, 3, func(s script) {
		victim, holder, lagging := s.cast()
		blank := s.newDisk()
		blank.gone = true
		_, err := blank.directory(blank.files, func() cluster.DiskID { return victim.disk.id })
		s.NoError(err)
		victim.disk.backup = &blank.image
		lagging.stop(killed)
		wr := s.apply(victim)
		victim.stop(powerCut)
		holder.stop(killed)
		lagging.start()
		s.forgetMarks(victim)
		s.putBack(victim)
		s.waitsForHolder(wr, holder)
	})
}

// unwanted stands for the data of a snapshot that must be declined.
type unwanted struct{ state.Staged }

func (unwanted) Discard() {}

// A group that was revived from old disks hands out later ids, and would overwrite the true replicas.
func TestSnapshotOfAnotherHistoryReplacesNothing(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		revived := *owner.process.core.Replica(0).Summary()
		revived.Replica += 10 << 16
		revived.Group = membership.Group{Members: []membership.Member{{ID: revived.Replica, Disk: owner.disk.id}}}
		wr, declined := s.apply(owner), false
		owner.process.between(func() {
			owner.process.core.ReceiveSnapshot(revived, unwanted{}, func(installed bool) { declined = !installed })
		})
		s.until("it is declined", func() bool { return declined })
		s.replays(owner, wr)
	})
}

// The owner of a recovery that was rehearsed on a copy adds learners, whose ids are later than any true one.
func TestSnapshotOfAGenerationThatTheMapLacksReplacesNothing(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		rehearsed := owner.process.core.Replica(0).Summary().Refounded(1, owner.id, owner.disk.id, 0)
		rehearsed.Group = membership.Group{Members: []membership.Member{{ID: rehearsed.Replica, Disk: owner.disk.id}}}
		wr, declined := s.apply(owner), false
		owner.process.between(func() {
			owner.process.core.ReceiveSnapshot(rehearsed, unwanted{}, func(installed bool) { declined = !installed })
		})
		s.until("it is declined", func() bool { return declined })
		s.replays(owner, wr)
	})
}

// To a node whose map lacks it, a recovery may be a rehearsal's, and the node's replica the last true one.
func TestOwnerOfAGenerationThatTheMapLacksDeletesNothing(t *testing.T) {
	tell(t, 4, func(s script) {
		survivor, first, away := s.cast()
		away.stop(powerCut)
		disk, layout := away.disk, away.layout
		s.wipe(first)
		s.wipe(away)
		s.startAll()
		s.recoverLost()
		s.place(0, survivor.id, first.id, s.others()[0].id)
		s.rest()

		away.stop(powerCut)
		away.disk.gone, disk.gone = true, false
		away.disk, away.layout, away.astray = disk, layout, true
		away.start()
		s.runFor(5 * timeout.Longest)
		s.NotNil(away.process.core.Replica(0))
		away.astray = false
		away.refreshLayout()
		s.until("its history is given up", func() bool { return disk.gone })
	})
}

// putBackMap makes the catalog and the given stopped nodes go back to an earlier map. The function that it returns mends that.
func (s script) putBackMap(old *cluster.Map, nodes ...*machine) (mend func()) {
	latest := s.layout()
	s.layouts = append(s.layouts, old)
	for _, m := range nodes {
		m.layout = old
	}
	return func() {
		s.layouts = append(s.layouts, latest)
		for _, m := range s.machines {
			m.refreshLayout()
		}
	}
}

// The disk goes back to before a move that one member has missed. The member that left could tell of it, but has a new disk.
func TestDiskGoesBackAndAFormerMemberIsEmpty(t *testing.T) {
	shape := calmShape(4)
	shape.window = 2 * time.Minute
	tellOn(t, shape, func(s script) {
		victim, away, leaves := s.cast()
		holder, old := s.others()[0], s.layout()
		away.stop(killed)
		s.runFor(time.Second)
		victim.backUp()
		s.place(0, victim.id, away.id, holder.id)
		s.until("the replica is deleted", func() bool { return leaves.process.core.Replica(0) == nil })
		s.runFor(15 * time.Second)
		s.wipe(leaves)
		wr := s.apply(victim)
		s.cutPower()
		s.runFor(time.Second)
		s.putBack(victim)
		// By that map the holder has nothing, so such a catalog lists it as gone in time.
		stale := *old
		stale.Nodes = slices.Clone(old.Nodes)
		stale.Nodes[slices.IndexFunc(old.Nodes, func(n cluster.Node) bool { return n.ID == holder.id })].Gone = true
		mend := s.putBackMap(&stale, victim, away, leaves)
		victim.start()
		away.start()
		leaves.start()
		s.staysOwnerless()
		s.ErrorContains(victim.process.core.Ready(), "waybill node do-without "+holder.String())
		mend()
		s.waitsForHolder(wr, holder)
	})
}

// The holder has joined since the map that the others have. Only a peer's group names it.
func TestDiskGoesBackToAMapThatLacksTheHolder(t *testing.T) {
	shape := calmShape(4)
	shape.founders, shape.window = 3, 2*time.Minute
	tellOn(t, shape, func(s script) {
		victim, lagging, leaves := s.cast()
		holder, old := s.machine(4), s.layout()
		victim.backUp()
		s.join(holder)
		s.place(0, victim.id, lagging.id, holder.id)
		s.rest()
		s.runFor(15 * time.Second)
		lagging.stop(powerCut)
		wr := s.apply(victim)
		s.cutPower()
		s.runFor(time.Second)
		leaves.start()
		lagging.start()
		s.runFor(time.Second)
		s.forgetMarks(victim)
		s.cutPower()
		s.putBack(victim)
		mend := s.putBackMap(old, victim, lagging, leaves)
		victim.start()
		lagging.start()
		leaves.start()
		s.staysOwnerless()
		s.ErrorContains(victim.process.core.Ready(), "waybill node do-without #4")
		mend()
		s.waitsForHolder(wr, holder)
	})
}

// The new owner remembers what the old one has acknowledged, and its heartbeats say that so much has committed.
func TestDiskGoesBackToEntriesThatWereReplaced(t *testing.T) {
	tell(t, 3, func(s script) {
		victim, first, _ := s.cast()
		s.isolate(victim, 6*time.Second)
		for range 6 {
			s.submitWrite(victim, s.stamped(victim))
			s.runFor(30 * time.Millisecond)
		}
		s.runFor(time.Second)
		victim.backUp()
		s.runFor(4 * time.Second)
		s.apply(first)
		s.runFor(1200 * time.Millisecond)
		s.until("it has caught up", func() bool {
			return victim.process.core.Replica(0).Log().Last() == first.process.core.Replica(0).Log().Last()
		})
		s.runFor(50 * time.Millisecond)
		victim.stop(powerCut)
		s.putBack(victim)
		victim.start()
		s.runFor(10 * time.Second)
	})
}
