package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestSideliningSeeds(t *testing.T) {
	checkSeeds(t, Sidelining, defaultSeeds/3).checkReached(t, seedsToReachAll/3, SidelineMarks...)
	for _, family := range []uint64{SettingSeeds, ForkSeeds, DisasterSeeds} {
		checkSeeds(t, family+Sidelining, defaultSeeds/15)
	}
}

func tellInTheDark(t *testing.T, replicas int, story func(script)) {
	shape := calmShape(replicas)
	shape.replicas, shape.sidelineAfter, shape.window = replicas, 5*time.Second, 5*time.Minute
	tellOn(t, shape, story)
}

// darken cuts the power of some machines, and waits until all the rest know that they are sidelined.
func (s script) darken(machines ...*machine) {
	for _, m := range machines {
		m.stop(powerCut)
	}
	s.awaitThat("they are sidelined", func() bool { return len(s.sidelined(s.ledgers[0])) == len(machines) })
	s.runFor(time.Second)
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

func TestRebootsNeedNoSidelinedVoter(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, b, c := s.cast()
		s.darken(c)
		for _, machines := range [][]*machine{{a}, {b}, {a, b}} {
			wr := s.apply(s.owner(0))
			s.reboot(machines...)
			s.insist(s.keys[0])
			s.replays(a, wr)
			s.awaitThat("both are ready", func() bool { return a.process.core.Ready() == nil && b.process.core.Ready() == nil })
		}
		s.awaitThat("the shard is at home", func() bool { return s.owner(0) == a })
		term := s.term(a)
		c.start()
		s.rest()
		s.Equal(term, s.term(a), "the return costs no election")
		b.stop(powerCut)
		s.insist(s.keys[0])
	})
}

func TestDiskGoesBackWhileAVoterIsSidelined(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, b, c := s.cast()
		a.backUp()
		b.stop(killed)
		before := s.apply(a)
		b.start()
		s.darken(c)
		since := s.apply(s.owner(0))
		a.stop(powerCut)
		s.putBack(a)
		a.start()
		s.insist(s.keys[0])
		s.replays(a, before)
		s.replays(a, since)
	})
}

// Had a and c served, b could not tell this from a plain reboot.
func TestSidelinedVoterCommitsNothingBehindAPlayersBack(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, b, c := s.cast()
		s.isolate(c, 15*time.Second)
		s.runFor(15 * time.Second)
		a.backUp()
		b.stop(killed)
		s.tempt(a)
		s.cutPower()
		s.putBack(a)
		s.reboot(a, b)
		s.insist(s.keys[0])
	})
}

// Node b has logged that c is reinstated, and never heard that this committed.
func TestPlayerThatMayHaveReinstatedAVoterSparesNobody(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, b, c := s.cast()
		s.isolate(c, 15*time.Second)
		s.runFor(14 * time.Second)
		a.backUp()
		s.until("b has the change", func() bool { return b.process.core.Replica(0).HowFar().Changing })
		s.cut(a, b, 16*time.Second)
		s.cut(c, b, 16*time.Second)
		s.tempt(a)
		s.cutPower()
		s.putBack(a)
		s.reboot(a, b)
		s.tempt(a)
		s.staysOwnerless()
	})
}

func TestSidelinedVoterStandsInForALostDisk(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, b, c := s.cast()
		s.darken(c)
		wr := s.apply(a)
		s.giveUp(pick(s.dice, a, b))
		s.runFor(3 * timeout.Longest)
		c.start()
		s.rest()
		s.replays(c, wr)
	})
}

func TestSidelinedVoterStandsInForALostDiskAfterALossOfPower(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, b, c := s.cast()
		s.darken(c)
		wr := s.apply(a)
		s.cutPower()
		s.wipe(b)
		s.startAll()
		s.rest()
		s.replays(c, wr)
	})
}

func TestSidelinedVoterStandsInForABadBlock(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, b, c := s.cast()
		s.darken(c)
		wr := s.apply(a)
		b.stop(killed)
		b.start()
		b.process.core.Replica(0).Lose()
		s.runFor(3 * timeout.Longest)
		c.start()
		s.rest()
		s.replays(c, wr)
	})
}

func TestOperatorLetsASidelinedVoterStandInOnce(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, b, c := s.cast()
		for range 2 {
			s.isolate(c, 15*time.Second)
			s.runFor(14 * time.Second)
			wr := s.apply(a)
			b.stop(powerCut)
			s.runFor(5 * timeout.Longest)
			if s.owner(0) != nil || !a.process.core.DoWithout(b.id) {
				s.violate(Liveness, "%v does not say that it waits for %v", a, b)
			}
			s.insist(s.keys[0])
			s.replays(c, wr)
			b.start()
			s.rest()
		}
	})
}

func TestOneCutLinkSidelinesNobody(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, _, c := s.cast()
		s.cut(a, c, forGood)
		s.cut(c, a, forGood)
		s.runFor(20 * time.Second)
		a.stop(powerCut)
		s.insist(s.keys[0])
	})
}

func TestVoterIsReinstatedThoughTheOwnerCannotReachIt(t *testing.T) {
	tellInTheDark(t, 3, func(s script) {
		a, _, c := s.cast()
		s.cut(a, c, forGood)
		s.isolate(c, 15*time.Second)
		s.runFor(20 * time.Second)
		a.stop(powerCut)
		s.insist(s.keys[0])
	})
}

func (s script) castOfFive() (a, b, c, d, e *machine) {
	a, b, c = s.cast()
	nodes := s.layout().Placements[0].Nodes
	return a, b, c, s.machine(nodes[3]), s.machine(nodes[4])
}

func TestTwoOfFiveDisksGoBackWhileTwoVotersAreSidelined(t *testing.T) {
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
		s.insist(s.keys[0])
		s.replays(a, wr)
	})
}

// If both stood in for b, they could commit with a alone. Nothing would show that once the old disks of a and b are back.
func TestOnlyOneSidelinedVoterStandsInForOneLostDisk(t *testing.T) {
	tellInTheDark(t, 5, func(s script) {
		a, b, c, d, e := s.castOfFive()
		s.isolate(d, 15*time.Second)
		s.isolate(e, 15*time.Second)
		s.runFor(15 * time.Second)
		a.backUp()
		c.stop(killed)
		old := b.disk
		s.giveUp(b)
		s.tempt(a)
		s.cutPower()
		s.putBack(a)
		b.disk.gone = true
		b.disk, old.gone = old, false
		s.reboot(a, b, c)
		s.insist(s.keys[0])
	})
}
