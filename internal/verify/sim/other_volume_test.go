package sim

import (
	"testing"
	"time"
)

// In these stories a disk is put back as a cloud does it: on a new volume, whose files have the old inodes.

func (s script) putBackOnNewVolume(m *machine) {
	s.putBack(m)
	m.disk.volume++
}

// No node that runs has heard of the move, or of the node that it went to. Only the serial tells this from a loss of power.
func TestVolumeFromASnapshotWaitsBesideAnEmptyFormerMember(t *testing.T) {
	shape := calmShape(4)
	shape.founders, shape.window = 3, 2*time.Minute
	tellOn(t, shape, func(s script) {
		victim, lagging, former := s.cast()
		holder, old := s.machine(4), s.layout()
		lagging.stop(powerCut)
		victim.backUp()
		s.join(holder)
		s.place(0, victim.id, lagging.id, holder.id)
		s.until("the shard has moved", func() bool { return former.process.core.Replica(0) == nil })
		s.awaitOwner()
		wr := s.apply(s.owner(0))
		s.cutPower()
		s.putBackOnNewVolume(victim)
		s.wipe(former)
		mend := s.putBackMap(old, victim, lagging, former)
		for _, m := range []*machine{victim, lagging, former} {
			m.start()
		}
		s.staysOwnerless()
		s.ErrorContains(victim.process.core.Ready(), "another volume")
		mend()
		s.waitsForHolder(wr, holder)
		s.False(victim.process.directory.Identity.OtherVolume)
	})
}

func TestVolumeFromASnapshotIsNotTakenOnTrust(t *testing.T) {
	tellOnEach(t, []int{3}, func(s script) {
		s.trust()
		a, b, c := s.cast()
		a.backUp()
		b.stop(killed)
		wr := s.apply(a)
		s.cutPower()
		s.putBackOnNewVolume(a)
		s.waitsForHolder(wr, c)
	})
}

// A volume that is migrated gets a new serial too, which must cost nothing.
func TestNewSerialsNeedNoOperator(t *testing.T) {
	tellOnEach(t, []int{5}, func(s script) {
		a, b, c := s.cast()
		wr := s.apply(a)
		s.cutPower()
		for _, m := range s.machines {
			m.disk.volume++
		}
		s.startAll()
		s.rest()
		s.lose(c)
		a.stop(powerCut)
		a.disk.volume++
		s.rebootAndServe(a)
		s.replays(b, wr)
		s.True(a.process.directory.Identity.OtherVolume, "the catalog's member has yet to hear the dead node")
		c.start()
		s.until("it has", func() bool { return !a.process.directory.Identity.OtherVolume })
	})
}

// The machine's memory shows that nothing is lost.
func TestRestartOnAMigratedVolumeNeedsNoDeadPeer(t *testing.T) {
	tell(t, 3, func(s script) {
		a, b, c := s.cast()
		wr := s.apply(a)
		c.stop(powerCut)
		b.disk.volume++
		b.restart(killed, 0)
		s.runFor(2 * time.Second)
		s.insist(s.keys[0])
		s.replays(b, wr)
	})
}

// A new serial alone must not hold the catalog's member back any more than a reboot does.
func TestNodeOnAnotherVolumeMayJoinTheCatalogUnheard(t *testing.T) {
	tell(t, 3, func(s script) {
		a, _, _ := s.cast()
		s.cutPower()
		a.disk.volume++
		a.start()
		s.until("it may", func() bool { return a.process.core.MayJoinCatalog() })
	})
}

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "reboot-on-another-volume-unseen", breaks: SameEntries, script: "TestVolumeFromASnapshotWaitsBesideAnEmptyFormerMember",
		file: "storage/directory/identity.go",
		old:  "if allDiffer(", new: "if false && allDiffer(",
	})
}
