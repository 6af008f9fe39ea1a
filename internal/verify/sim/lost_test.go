package sim

import (
	"testing"
	"time"
)

// startLost starts a node whose replica finds its applied state damaged.
func (s script) startLost(m *machine) {
	m.start()
	s.until("the node runs", func() bool { return m.process != nil && m.process.core != nil })
	m.process.core.Replica(0).Lose()
}

func (s script) awaitMended(machines ...*machine) {
	for _, m := range machines {
		s.until("the replica is mended", func() bool { r := m.process.core.Replica(0); return r != nil && !r.Lost() })
	}
}

func TestTheOwnerMendsBothItsFollowers(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		wr := s.apply(owner)
		s.runFor(time.Second)
		first.stop(killed)
		second.stop(killed)
		s.startLost(first)
		s.startLost(second)
		s.awaitMended(first, second)
		s.rest()
		owner.stop(killed)
		s.awaitOwner()
		s.replays(first, wr)
	})
}

// A node gives a replica up while it runs, if that has holes.
func TestAnOwnerThatIsLostWhileItRunsLosesNoWrite(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		wr := s.apply(owner)
		s.submitWrite(owner, s.stamped(owner))
		for _, m := range []*machine{owner, follower} {
			m.process.between(func() { m.process.core.Lose(0) })
		}
		s.until("both are lost", func() bool { return owner.process.core.Replica(0).Lost() && follower.process.core.Replica(0).Lost() })
		s.False(owner.process.core.Replica(0).Owns())
		s.awaitMended(owner, follower)
		s.rest()
		s.replays(owner, wr)
	})
}

// A node of version 1.4.0 sends a snapshot only as the owner.
func TestALostReplicaElectsTheSoundOneThatMendsIt(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, lost, sound := s.cast()
		wr := s.apply(owner)
		s.runFor(100 * time.Millisecond)
		owner.stop(killed)
		lost.stop(killed)
		s.startLost(lost)
		s.until("the sound replica owns the shard", func() bool { return sound.process.core.Replica(0).Owns() })
		s.True(lost.process.core.Replica(0).Lost())
		s.awaitMended(lost)
		s.awaitOwner()
		s.replays(sound, wr)
	})
}

// The snapshot must not take the place of the entry that the sound replica lacks.
func TestAReplicaThatCannotWinMendsOneWithALongerLog(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, lost, sound := s.cast()
		s.apply(owner)
		s.runFor(15 * time.Second) // A checkpoint saves how far the sound one has applied.
		sound.stop(killed)
		wr := s.apply(owner)
		owner.stop(killed)
		lost.stop(killed)
		sound.start()
		s.startLost(lost)
		s.awaitMended(lost)
		s.awaitOwner()
		s.replays(sound, wr)
	})
}

func TestALostReplicasLogOutweighsADiskThatWentBack(t *testing.T) {
	tell(t, 3, func(s script) {
		wr, victim, holder, lagging := s.leaveOneHolder(powerCut)
		s.startLost(holder)
		victim.start()
		lagging.start()
		s.rest()
		s.replays(lagging, wr)
	})
}

// The holder's disk may be too full for a snapshot, so the others must get the write without mending it.
func TestALostReplicaPassesOnTheEndOfItsLog(t *testing.T) {
	tell(t, 3, func(s script) {
		wr, victim, holder, lagging := s.leaveOneHolder(powerCut)
		s.startLost(holder)
		victim.start()
		lagging.start()
		s.until("both have the end of the holder's log", func() bool {
			from := holder.process.core.Replica(0)
			s.True(from.Lost())
			has := func(m *machine) bool {
				if m.process == nil || m.process.core == nil {
					return false
				}
				last := m.process.core.Replica(0).Log().Last()
				m.process.core.TakeLogEnd(from.Summary(), last, from.EntriesAfter(last, 1))
				return last == from.Log().Last()
			}
			return has(victim) && has(lagging)
		})
		holder.stop(killed)
		s.awaitOwner()
		s.replays(lagging, wr)
	})
}

// The snapshot is behind what the lost replica has applied, so that must add entries from its long log.
func TestAReplicaThatIsFarBehindMendsALostOne(t *testing.T) {
	shape := calmShape(3)
	shape.retainedLog = 1 << 20
	tellOn(t, shape, func(s script) {
		owner, lost, sound := s.cast()
		sound.stop(killed)
		var wr *write
		for range 100 {
			wr = s.apply(owner)
		}
		owner.stop(killed)
		lost.stop(killed)
		sound.start()
		s.startLost(lost)
		s.Greater(lost.process.core.Replica(0).Summary().Applied.Index, sound.process.core.Replica(0).Log().Last().Index)
		s.awaitMended(lost)
		s.awaitOwner()
		s.replays(sound, wr)
	})
}

// The others have logged all that the lost replica has applied, though they never heard that it had committed.
func TestOneLostReplicaIsMendedWithoutALongLog(t *testing.T) {
	shape := calmShape(3)
	shape.retainedLog, shape.checkpointSize = 0, 128
	tellOn(t, shape, func(s script) {
		owner, first, second := s.cast()
		wr := s.apply(owner)
		first.stop(powerCut)
		second.stop(powerCut)
		s.submitWrite(owner, s.stamped(owner))
		s.runFor(15 * time.Second)
		longLog := owner.process.directory.LongLog()
		owner.stop(powerCut)
		s.NoError(owner.disk.files.RemoveAll(longLog))
		s.startLost(owner)
		s.startAll()
		s.Greater(owner.process.core.Replica(0).Summary().Applied.Index, first.process.core.Replica(0).Summary().Applied.Index)
		s.awaitOwner()
		s.replays(first, wr)
	})
}
