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
