package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// These stories are of the cases that statements mend, and of those that must still wait.
// statements_safety_test.go has the ones in which a wrong rule would lose a write.

func TestAwaySeeds(t *testing.T) {
	checkSeeds(t, MinorityAway, defaultSeeds/3).checkReached(t, seedsToReachAll/3, AwayMarks...)
	for _, family := range []uint64{MinorityAwayInUpgrade, ForkSeeds + MinorityAway, DisasterSeeds + MinorityAway} {
		checkSeeds(t, family, defaultSeeds/15)
	}
}

// toState is enough time for the nodes to notice a loss, and to deposit their statements.
const toState = 3 * time.Second

func keepersShape(nodes int) shape {
	shape := calmShape(nodes)
	shape.format, shape.window = newestFormat, 5*time.Minute
	return shape
}

// tellOnEach plays a story in the newest format, on clusters of several sizes.
func tellOnEach(t *testing.T, sizes []int, story func(script)) {
	for _, nodes := range sizes {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) { tellOn(t, keepersShape(nodes), story) })
	}
}

// lose cuts the power of some machines, and gives the others time to make their statements.
func (s script) lose(machines ...*machine) {
	for _, m := range machines {
		m.stop(powerCut)
	}
	s.runFor(toState)
}

// rebootAndServe demands that the shard serves soon after a machine's start, and that the machine's doubt ends.
func (s script) rebootAndServe(m *machine) {
	m.stop(powerCut)
	m.start()
	s.insist(s.keys[0])
	s.until("the doubt is lifted", func() bool { return !m.process.directory.Identity.Doubted() })
	s.runFor(timeout.Contact)
}

func TestMachinesRebootInTurnBesideADeadOne(t *testing.T) {
	tellOnEach(t, []int{5, 9}, func(s script) {
		a, b, c := s.cast()
		wr := s.apply(a)
		s.lose(c)
		for _, m := range slices.Concat([]*machine{a, b}, s.others(), []*machine{a}) {
			s.rebootAndServe(m)
		}
		s.replays(a, wr)
	})
}

func TestMachinesRebootInTurnBesideADarkThird(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, b, c := s.cast()
		others := s.others()
		s.lose(c, others[0], others[1])
		for _, m := range []*machine{a, others[2], b, others[3], a} {
			s.rebootAndServe(m)
		}
	})
}

func TestMachineBootsAfterItsPeerHasDied(t *testing.T) {
	tellOnEach(t, []int{5, 9}, func(s script) {
		a, b, c := s.cast()
		s.lose(a)
		s.awaitOwner()
		wr := s.apply(b)
		s.lose(c)
		s.rebootAndServe(a)
		s.replays(a, wr)
	})
}

// The other voter has logged one of the three changes of a rebuild, which can't commit without the machine that reboots.
func TestMachineRebootsAmidARebuild(t *testing.T) {
	for changes := range 3 {
		t.Run(fmt.Sprint("after ", changes, " changes"), func(t *testing.T) {
			tellOn(t, keepersShape(5), func(s script) {
				a, b, c := s.cast()
				s.lose(c)
				s.place(0, a.id, b.id, s.others()[0].id)
				s.until("they have committed", func() bool { return len(s.ledgers[0].groups) > changes })
				s.untilChanging(a)
				s.rebootAndServe(b)
			})
		})
	}
}

// The dead machine remembers more of the disk than that does, and must not take it for a fork when it returns.
func TestDiskIsPutBackBesideADeadMachine(t *testing.T) {
	tellOnEach(t, []int{5, 9}, func(s script) {
		a, _, c := s.cast()
		a.backUp()
		s.apply(a)
		s.runFor(time.Second)
		s.lose(c)
		wr := s.apply(a)
		a.stop(powerCut)
		s.putBack(a)
		s.rebootAndServe(a)
		s.rebootAndServe(a)
		s.replays(a, wr)
	})
}

// The owner still counts on what the follower had acknowledged.
// If that set the follower's data aside, the shard would have one replica left.
func TestFollowerIsPutBackBesideADeadMachine(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, b, c := s.cast()
		s.lose(c)
		b.backUp()
		s.apply(a)
		wr := s.apply(a)
		b.stop(powerCut)
		s.putBack(b)
		s.rebootAndServe(b)
		s.replays(b, wr)
	})
}

// Three of the five keepers end up dead or removed, which leaves two of the three nodes.
func TestClusterShrinksWhileANodeIsDead(t *testing.T) {
	tellOnEach(t, []int{5}, func(s script) {
		a, _, c := s.cast()
		s.lose(c)
		for _, m := range s.others() {
			s.toggleDraining(m)
			s.until("it may be removed", func() bool { return !s.balancersSurvey().NeedsKeeper(m.id) })
			s.destroy(m)
		}
		a.restart(killed, 0)
		s.runFor(time.Second)
		s.insist(s.keys[0])
	})
}

// A member of the catalog can't make up for what its disk has lost, so it must still wait for the absent node's mark.
func TestSparedNodeStaysAWitness(t *testing.T) {
	tellOnEach(t, []int{5}, func(s script) {
		a, _, c := s.cast()
		s.lose(c)
		s.rebootAndServe(a)
		a.restart(killed, 0)
		s.runFor(timeout.Longest)
		s.Equal([]cluster.NodeID{c.id}, a.process.core.Witnesses())

		if s.dice.chance(0.5) {
			c.start()
		} else {
			s.True(a.process.core.DoWithout(c.id))
		}
		s.until("it is forgotten", func() bool { return len(a.process.directory.Identity.Spared) == 0 })
		s.Empty(a.process.core.Witnesses())
	})
}

func TestSomeRebootsMustStillWait(t *testing.T) {
	for name, test := range map[string]struct {
		nodes int
		harm  func(s script, a, b, c *machine)
	}{
		"on four nodes":            {4, func(s script, a, _, c *machine) { s.lose(c); s.reboot(a) }},
		"at the moment of a death": {9, func(s script, a, _, c *machine) { c.stop(powerCut); a.restart(powerCut, 0) }},
		"of both that are left":    {9, func(s script, a, b, c *machine) { s.lose(c); s.reboot(a, b) }},
		"after a loss of all power": {9, func(s script, a, b, c *machine) {
			s.lose(c)
			s.reboot(append(s.others(), a, b)...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, keepersShape(test.nodes), func(s script) {
				a, b, c := s.cast()
				test.harm(s, a, b, c)
				s.staysOwnerless()
				s.Equal(c.id, a.process.core.Report().Waits[0].For)
			})
		})
	}
}

// Until an upgrade is finalized any node may go back to a program that would listen without withdrawing.
func TestNoStatementIsMadeBeforeTheUpgrade(t *testing.T) {
	tellOn(t, inBaseFormat(5), func(s script) {
		a, _, c := s.cast()
		s.edit(func(layout *cluster.Map) { layout.Formats.Required = cluster.Format9 })
		s.every(time.Millisecond, func() {
			for _, l := range s.network[a.id] {
				if packet, err := wire.Unpack(l.last); err == nil && !s.layout().Formats.Uses(cluster.Format9) {
					s.Empty(packet.Heartbeat.Mail)
					s.Zero(packet.Heartbeat.Keepers)
					s.False(packet.Heartbeat.Closed)
				}
			}
		})
		s.lose(c)
		s.reboot(a)
		s.staysOwnerless()
		c.start()
		s.upgradeToKeepers()
		s.lose(c)
		s.rebootAndServe(a)
	})
}

func (s script) upgradeToKeepers() {
	s.finalize()
	s.awaitKeepers()
}

// awaitKeepers returns when all nodes have the keepers that the catalog wants.
func (s script) awaitKeepers() {
	s.awaitThat("the keepers are in force", func() bool {
		seen := s.balancersSurvey()
		_, changed := seen.NextKeepers()
		return s.layout().Keepers.InForce() && !changed && len(seen.Reports) == len(s.machines)
	})
	s.awaitMap()
	s.rest()
}

// Each disk in turn is replaced, so in the end none of the first keepers is left.
func TestKeepersFollowReplacedDisks(t *testing.T) {
	tellOnEach(t, []int{5}, func(s script) {
		for _, m := range s.machines {
			s.giveUp(m)
			s.awaitKeepers()
		}
		a, _, c := s.cast()
		s.lose(c)
		s.rebootAndServe(a)
	})
}

// The dead node is not rebuilt, as no balancer runs. Each new disk leaves one keeper fewer, unless the keepers are changed.
func TestKeepersFollowReplacedDisksBesideADeadVoter(t *testing.T) {
	tellOnEach(t, []int{7, 8, 9}, func(s script) {
		a, _, dead := s.cast()
		wr := s.apply(a)
		s.lose(dead)
		for _, m := range s.others() {
			s.giveUp(m)
			s.runFor(toState)
			s.awaitThat("`status` allows a reboot", func() bool { return s.balancersSurvey().Exposed() == 0 })
			s.rebootAndServe(a)
		}
		s.replays(a, wr)
	})
}
