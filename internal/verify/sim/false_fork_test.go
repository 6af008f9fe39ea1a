package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// loseRun has a disk put back to before a run that only the witness has seen. That one is down while the disk
// makes up for it. No node may then tell of a fork, and all must come to rest.
func (s script) loseRun(victim, witness *machine) {
	victim.backUp()
	for _, m := range s.machines {
		if m != victim && m != witness {
			s.cut(victim, m, 4*time.Second)
		}
	}
	victim.restart(killed, 0)
	s.runFor(3 * time.Second)
	witness.stop(killed)
	victim.stop(powerCut)
	s.runFor(time.Second)
	s.putBack(victim)
	victim.start()
	s.runFor(5 * time.Second)
	witness.start()
	s.runFor(10 * time.Second)
}

func TestRunThatOnlyABystanderSawIsNoFork(t *testing.T) {
	tell(t, 4, func(s script) {
		_, _, victim := s.cast()
		s.loseRun(victim, s.others()[0])
	})
}

// overlap has n3 share one of its two shards with n4.
func overlap(s script) {
	s.place(0, 1, 3, 4)
	s.place(1, 1, 2, 3)
	s.rest()
}

func twoShards() shape {
	shape := calmShape(4)
	shape.shards = 2
	return shape
}

func TestRunThatOnlyOneFellowSawIsNoFork(t *testing.T) {
	tellOn(t, twoShards(), func(s script) {
		overlap(s)
		s.loseRun(s.machine(3), s.machine(4))
	})
}

// A disk is put back twice. n1 met the second lost run before that had owned up to the first, and n2 met it afterwards.
// The disk must learn of the first from n2, even if it hears n1 sooner.
func TestOldDiskOwnsUpToTheLostRunsInEveryPeersTrail(t *testing.T) {
	shape := calmShape(5)
	shape.shards = 2
	tellOn(t, shape, func(s script) {
		n1, n2, victim, witnesses := s.machine(1), s.machine(2), s.machine(3), s.machines[3:]
		s.place(0, 3, 4, 5)
		s.place(1, 1, 2, 3)
		s.rest()
		victim.backUp()
		s.cut(victim, n1, 4*time.Second)
		victim.restart(killed, 0)
		s.runFor(3 * time.Second)
		for _, m := range witnesses {
			m.stop(killed)
		}
		for range 2 {
			victim.stop(powerCut)
			s.runFor(2 * time.Second)
			s.putBack(victim)
			s.cut(victim, n2, time.Second)
			victim.start()
			s.runFor(5 * time.Second)
		}
		for _, m := range witnesses {
			m.start()
		}
		s.runFor(10 * time.Second)
	})
}

// To n3 alone this looks the same. But n1 does not heed the copy either, so neither gives way, and their other shard serves on.
func TestCopyOfAFellowStopsNoOtherShard(t *testing.T) {
	before := func(s script) {
		overlap(s)
		s.cutPower()
	}
	tellForkOn(t, twoShards(), before, rehearseOn(1, 2, 3, 4), func(s script, copied *world) {
		n4 := s.machine(4)
		n4.absent = true
		s.startAll()
		s.awaitThat("it serves", func() bool { return s.owner(1) != nil })
		s.bringBack(n4, copied, true)
		n4.start()
		s.runFor(3 * timeout.Longest)
		s.Equal(n4.id, s.machine(3).accuser())
		s.insist(s.keys[1])
		s.giveUp(n4)
		s.awaitThat("the other does", func() bool { return !s.doWithout(func(m *machine) bool { return m == n4 }) && s.owner(0) != nil })
	})
}
