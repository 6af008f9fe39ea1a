package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestDarkSeeds(t *testing.T) {
	checkSeeds(t, Darkness, defaultSeeds/3).checkReached(t, seedsToReachAll/3, DarkMarks...)
	for _, family := range []uint64{SettingSeeds, ForkSeeds, DisasterSeeds} {
		checkSeeds(t, family+Darkness, defaultSeeds/15)
	}
}

// In these stories a voter is away for so long. It counts for as much as ever.
const longAbsence = 70 * time.Second

func tellInTheDark(t *testing.T, replicas int, story func(script)) {
	shape := calmShape(replicas)
	shape.replicas, shape.window = replicas, 5*time.Minute
	tellOn(t, shape, story)
}

// darken cuts the power of some machines, and lets the rest go on without them.
func (s script) darken(machines ...*machine) {
	for _, m := range machines {
		m.stop(powerCut)
	}
	s.runFor(longAbsence)
}

func (s script) reboot(machines ...*machine) {
	for _, m := range machines {
		m.stop(powerCut)
	}
	s.runFor(2 * timeout.Longest)
	for _, m := range machines {
		m.start()
	}
	s.runFor(time.Second)
}

// tempt offers a write for as long as an election and a commit could take.
func (s script) tempt(m *machine) {
	wr := s.stamped(m)
	for range 15 {
		s.submitWrite(m, wr)
		s.runFor(time.Second)
	}
}

func TestVoterThatReturnsMakesAMajority(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		_, b, c := s.cast()
		s.isolate(c, longAbsence)
		s.runFor(longAbsence - time.Second)
		b.stop(powerCut)
		s.runFor(timeout.Longest)
		s.insist(s.keys[0])
	})
}

// The shard goes on without b's disk. That knows nothing of it, and must not vouch for a's.
func TestDiskThatWasLeftOutHidesNoWrite(t *testing.T) {
	for name, emptied := range map[string]bool{"by an operator": false, "for an empty one": true} {
		t.Run(name, func(t *testing.T) {
			tellInTheDark(t, 3, func(s script) {
				a, b, c := s.cast()
				serveWithoutB := func() {
					s.awaitThat("the shard serves", func() bool { return !s.doWithout(func(m *machine) bool { return m == b }) && s.owner(0) != nil })
				}
				s.darken(c)
				s.apply(a)
				a.backUp()
				old := b.disk
				b.stop(powerCut)
				s.runFor(2 * timeout.Longest)
				if c.start(); emptied {
					s.giveUp(b)
				}
				serveWithoutB()
				wr := s.serve()
				s.cutPower()
				s.putBack(a)
				b.disk.gone = true
				b.disk, old.gone = old, false
				s.reboot(a, b)
				s.tempt(a)
				s.staysOwnerless()
				c.start()
				serveWithoutB()
				s.rest()
				s.replays(c, wr)
			})
		})
	}
}

func TestOldMachinesWaitForASurvivorThatWasLongAway(t *testing.T) {
	tell(t, 3, func(s script) {
		survivor, first, second := s.cast()
		s.apply(survivor)
		s.darken(survivor)
		s.serveNothing(s.replaceAllBut(survivor, first, second))
	})
}

func TestRebootWaitsForAVoterThatIsLongAway(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, _, c := s.cast()
		s.darken(c)
		wr := s.apply(a)
		s.reboot(a)
		s.staysOwnerless()
		s.True(a.process.core.DoWithout(c.id))
		s.insist(s.keys[0])
		s.replays(a, wr)
	})
}

func TestVoterThatReturnsMakesUpForALoss(t *testing.T) {
	for name, lose := range map[string]func(s script, a, b *machine){
		"of a disk": func(s script, a, b *machine) { s.giveUp(pick(s.dice, a, b)) },
		"of a disk and of power": func(s script, _, b *machine) {
			s.cutPower()
			s.wipe(b)
			s.startAll()
		},
		"of a block": func(_ script, _, b *machine) {
			b.stop(killed)
			b.start()
			b.process.core.Replica(0).Lose()
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellInTheDark(t, 3, func(s script) {
				a, b, c := s.cast()
				s.darken(c)
				wr := s.apply(a)
				lose(s, a, b)
				s.runFor(3 * timeout.Longest)
				c.start()
				s.rest()
				s.replays(c, wr)
			})
		})
	}
}

func TestLeaveToDoWithoutANodeEndsWithItsReturn(t *testing.T) {
	tell(t, 4, func(s script) {
		stays, leaves, away := s.cast()
		joins := s.others()[0]
		for range 2 {
			s.isolate(away, 3*timeout.Longest)
			s.place(0, joins.id, stays.id, away.id)
			s.until("the replica is deleted", func() bool { return leaves.process.core.Replica(0) == nil })
			s.giveUp(leaves)
			stays.stop(killed)
			s.runFor(5 * timeout.Longest)
			if !away.process.core.DoWithout(stays.id) {
				s.violate(Liveness, "%v does not say that it waits for %v", away, stays)
			}
			s.insist(s.keys[0])
			stays.start()
			s.rest()
			joins, leaves = leaves, joins
		}
	})
}

func (s script) castOfFive() (a, b, c, d, e *machine) {
	a, b, c = s.cast()
	nodes := s.layout().Placements[0].Nodes
	return a, b, c, s.machine(nodes[3]), s.machine(nodes[4])
}

func TestTwoOfFiveDisksGoBackWhileTwoVotersAreAway(t *testing.T) {
	tellInTheDark(t, 5, func(s script) {
		a, b, c, d, e := s.castOfFive()
		a.backUp()
		s.darken(d, e)
		b.backUp()
		wr := s.apply(a)
		s.cutPower()
		s.putBack(a)
		s.putBack(b)
		s.reboot(a, b, c)
		s.staysOwnerless()
		s.startAll()
		s.rest()
		s.replays(a, wr)
	})
}
