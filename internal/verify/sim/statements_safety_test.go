package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// In most of these stories the voters are a, b and c. The first and last try to commit a write that b misses. Then c
// dies, and a's disk goes back to before the write. A statement that lets a and b serve would lose that write.

// sever cuts a machine off from some others, until heal.
func (s script) sever(m *machine, from ...*machine) {
	for _, other := range from {
		s.cut(m, other, forGood)
		s.cut(other, m, forGood)
	}
}

func (s script) heal() {
	for from := range s.network {
		for to := range s.network[from] {
			s.network[from][to].cuts = 0
		}
	}
}

// tryWrites sends writes to a node for a while. They apply only if the node has a majority.
func (s script) tryWrites(m *machine) {
	for range 8 {
		s.writeAt(m)
		s.runFor(time.Second)
	}
}

// forget ends such a story.
func (s script) forget(a *machine, dying ...*machine) {
	for _, m := range append(dying, a) {
		m.stop(powerCut)
	}
	s.putBack(a)
	s.heal()
	a.start()
	s.tryWrites(a)
}

// The link opens only if a reaches enough keepers. Those that it does not reach keep its old statement.
func TestWithdrawnStatementIsNeverUsed(t *testing.T) {
	for reached := range 5 {
		t.Run(fmt.Sprint(reached, " keepers"), func(t *testing.T) {
			tellOn(t, keepersShape(9), func(s script) {
				a, b, c := s.cast()
				c.stop(killed)
				s.runFor(toState)
				s.sever(a, s.others()[reached:]...)
				s.sever(b, a, c)
				a.backUp()
				c.start()
				s.tryWrites(a)
				s.forget(a, c)
			})
		})
	}
}

func TestRestartedNodeWithdrawsBeforeItListens(t *testing.T) {
	tellOnEach(t, []int{5}, func(s script) {
		a, b, c := s.cast()
		c.stop(killed)
		s.runFor(toState)
		s.sever(b, a, c)
		c.start()
		a.stop(killed)
		a.start()
		s.runFor(2 * timeout.Longest)
		a.backUp()
		s.tryWrites(a)
		s.forget(a, c)
	})
}

func TestLateDepositIsRefused(t *testing.T) {
	tellOnEach(t, []int{5}, func(s script) {
		a, b, c := s.cast()
		c.stop(killed)
		keepers, sent, end := append(s.others(), b), map[*machine][]byte{}, s.now+toState
		s.runUntil(func() bool {
			for _, k := range keepers {
				last := s.network[a.id][k.id].last
				if packet, err := wire.Unpack(last); err == nil && len(packet.Heartbeat.Mail) > mailSize(sent[k]) {
					sent[k] = last
				}
			}
			return s.now > end
		})
		c.start()
		s.rest()
		for _, k := range keepers {
			s.send(a, k, sent[k])
		}
		s.sever(b, a, c)
		a.backUp()
		s.tryWrites(a)
		s.forget(a, c)
	})
}

// mailSize finds a deposit, which is the longest mail.
func mailSize(data []byte) int {
	packet, _ := wire.Unpack(data) // No packet has no mail.
	return len(packet.Heartbeat.Mail)
}

// The statement tells of the write, so a and b wait for c, and say so.
func TestStatementOfALostWriteHoldsTheShardUp(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, b, c := s.cast()
		s.sever(b, a, c)
		a.backUp()
		s.tryWrites(a)
		s.lose(c)
		s.forget(a)
		s.Nil(s.owner(0))
		s.Equal(c.id, a.process.core.Report().Waits[0].For)
	})
}

func TestReplicaInDoubtStatesNothing(t *testing.T) {
	tellOnEach(t, []int{5}, func(s script) {
		a, b, c := s.cast()
		s.sever(b, a, c)
		a.backUp()
		s.tryWrites(a)
		s.forget(a, c)
	})
}

// Both disks go back, and no other node has seen a mark from after that moment.
func TestVoterInDoubtVouchesForNoStatement(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, b, c := s.cast()
		s.lose(c)
		s.sever(a, s.others()...)
		s.sever(b, s.others()...)
		a.backUp()
		b.backUp()
		s.apply(a)
		a.stop(powerCut)
		b.stop(powerCut)
		whole := b.disk.clone(s.dice, false)
		s.putBack(b)
		b.start()
		s.forget(a)

		b.stop(powerCut)
		b.disk.image = whole
	})
}

// addLearner begins to move the shard from one machine to a new one, and holds up the owner's snapshot.
func (s script) addLearner(from *machine) (to *machine) {
	owner, _, _ := s.cast()
	to, nodes := s.others()[0], slices.Clone(s.layout().Placements[0].Nodes)
	nodes[slices.Index(nodes, from.id)] = to.id
	owner.holdsStream = func(*stream) bool { return true }
	s.place(0, nodes...)
	s.until("there is a learner", func() bool { return len(s.ledgers[0].group().Members) == 4 })
	s.runFor(time.Second)
	return to
}

// untilChanging runs up to the step at which a replica has logged a change of members, and has not applied it.
func (s script) untilChanging(m *machine) {
	s.until("a change is logged", func() bool {
		return slices.ContainsFunc(m.process.core.Replica(0).Log().Unapplied(), raftlog.Entry.ChangesMembers)
	})
}

// The change commits unknown to b, and c closes its link to a before it learns of that. They go on under the new member.
func TestReplicaAmidAChangeStatesNothing(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, b, c := s.cast()
		d := s.addLearner(b)
		s.sever(b, a, c, d)
		a.backUp()
		a.holdsStream = nil
		s.untilChanging(c)
		s.cut(d, c, toState)
		s.cut(a, c, forGood)
		s.sever(a, slices.DeleteFunc(s.others(), func(m *machine) bool { return m == d })...) // So only c makes a statement.
		s.runFor(toState)
		s.tryWrites(d)
		s.forget(a, c, d)
		if !a.process.core.Replica(0).Asks() {
			s.violate(NothingLost, "%v goes on, though no node that it has heard knows of the voter that has its last writes", a)
		}
	})
}

// The link between a and c stays closed, but both serve under a new member, of which b's applied state knows nothing.
func TestChangeOfMembersNeedsTheLearnersWord(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, b, c := s.cast()
		d := s.addLearner(b)
		s.sever(a, c)
		s.runFor(toState)
		a.backUp()
		a.holdsStream = nil
		s.untilChanging(b)
		for _, m := range []*machine{a, c, d} {
			s.cut(m, b, forGood)
		}
		s.runFor(time.Second / 2)
		s.sever(b, a, c, d)
		s.tryWrites(d)
		s.NotNil(s.owner(0))
		s.forget(a, c, d)
	})
}

// The node that a withdraws from runs on a new disk, and its old machine still holds the statement.
func TestKeeperIsADisk(t *testing.T) {
	tellOnEach(t, []int{5}, func(s script) {
		a, b, c := s.cast()
		k, far := s.others()[0], s.others()[1]
		c.stop(killed)
		s.runFor(toState)
		far.process.pause(9 * time.Second) // That holds up the change of keepers.
		k.process.pause(9 * time.Second)
		s.runFor(time.Second / 2)
		old := *k
		k.process, k.disk, k.kept, k.leads = nil, s.newDisk(), identity.Kept{}, nil
		k.start()
		s.sever(a, b, far)
		s.sever(b, c)
		a.backUp()
		c.start()
		s.tryWrites(a)
		k.stop(powerCut)
		k.disk.gone, *k = true, old
		s.forget(a, c)
	})
}

// Most of the old keepers do not hear that they are being replaced, and keep the statement.
func TestKeepersChangeInTwoSteps(t *testing.T) {
	tellOnEach(t, []int{9}, func(s script) {
		a, b, c := s.cast()
		staying, leaving := s.others()[:2], s.others()[2:]
		s.sever(a, c)
		s.runFor(toState)
		before := s.layout()
		for _, m := range append(leaving, b) {
			m.astray = true
		}
		s.edit(func(layout *cluster.Map) {
			for _, m := range leaving {
				layout.Nodes[m.id-1].Draining = true
			}
		})
		s.runFor(time.Second)
		for _, m := range s.machines {
			m.refreshLayout()
		}
		s.heal()
		s.sever(b, a, c)
		a.backUp()
		s.tryWrites(a)
		a.stop(powerCut)
		a.layout, a.astray = before, true
		s.forget(a, append(staying[:2:2], c)...)
		for _, m := range s.machines {
			m.astray = false
		}
	})
}

// The disk and its map are from before the upgrade, so the node knows of no keepers, and would listen to anyone.
func TestDiskFromBeforeTheUpgradeWaitsForItsMap(t *testing.T) {
	shape := calmShape(5)
	shape.window = 5 * time.Minute
	tellOn(t, shape, func(s script) {
		a, b, c := s.cast()
		a.backUp()
		before := s.layout()
		s.upgradeToKeepers()
		c.stop(killed)
		s.runFor(toState)
		a.stop(powerCut)
		s.putBack(a)
		a.layout, a.astray = before, true
		s.listenOnAnOldMap(a, b, c)
	})
}

// listenOnAnOldMap begins with a and c stopped, and with a statement of a's about c that a's map knows nothing of.
func (s script) listenOnAnOldMap(a, b, c *machine) {
	a.start()
	c.start()
	s.runFor(2 * timeout.Longest)
	s.sever(b, a, c)
	s.runFor(time.Second / 10)
	a.backUp()
	s.tryWrites(a)
	a.stop(powerCut)
	a.layout, a.astray = s.layout(), false
	s.forget(a, c)
}

// A node acts on a map that it has failed to save. So even a start that is proven may know of no keepers.
func TestProvenStartOnAnOldMapWaitsForTheNewOne(t *testing.T) {
	shape := calmShape(5)
	shape.window = 5 * time.Minute
	tellOn(t, shape, func(s script) {
		a, b, c := s.cast()
		before := s.layout()
		s.upgradeToKeepers()
		c.stop(killed)
		s.runFor(toState)
		a.stop(killed)
		a.layout, a.astray = before, true
		s.listenOnAnOldMap(a, b, c)
	})
}

// The real n3 has not run since the copy, so it takes the copy of n2 for sound, and itself for behind. Only n1 could tell it better.
func TestStatementHelpsNoCopyToAMajority(t *testing.T) {
	all := rehearseOn(1, 2, 3, 4, 5, 6, 7, 8, 9)
	tellForkOn(t, keepersShape(9), stopN3, all, func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		s.runFor(toState)
		wr := s.serve()
		s.bringBack(n2, copied, true)
		n1.stop(powerCut)
		n2.start()
		n3.start()
		s.tryWrites(n3)

		s.giveUp(n2)
		n1.start()
		s.awaitThat("the shard serves", func() bool { return !s.doWithout(func(m *machine) bool { return m == n2 }) && s.owner(0) != nil })
		s.rest()
		s.replays(n1, wr)
	})
}

// This is the first loss of sidelining. The shard goes on without b's disk, which must not vouch for a's afterwards.
func TestDiskThatWasLeftOutHidesNoWriteFromKeepers(t *testing.T) {
	for name, emptied := range map[string]bool{"by an operator": false, "for an empty one": true} {
		t.Run(name, func(t *testing.T) {
			tellOnEach(t, []int{3, 5, 9}, func(s script) {
				a, b, c := s.cast()
				serveWithoutB := func() {
					s.awaitThat("the shard serves", func() bool {
						return !s.doWithout(func(m *machine) bool { return m == b }) && s.owner(0) != nil
					})
				}
				s.lose(c)
				s.apply(a)
				a.backUp()
				old := b.disk
				s.lose(b)
				if c.start(); emptied {
					s.giveUp(b)
				}
				serveWithoutB()
				s.insist(s.keys[0]) // An owner may have its lease back while c still waits for a late map with the new keepers.
				wr := s.serve()
				for _, m := range []*machine{a, b, c} {
					m.stop(powerCut) // The keepers run on.
				}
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

// This is the second. All machines but one are given up and switched off. Later they boot, where no map reaches them.
func TestOldMachinesWithKeepersWaitForTheSurvivor(t *testing.T) {
	tellOnEach(t, []int{3, 5, 9}, func(s script) {
		survivor, first, second := s.cast()
		s.apply(survivor)
		s.lose(survivor)
		var old []oldMachine
		for _, m := range append([]*machine{first, second}, s.others()...) {
			m.stop(powerCut)
			old = append(old, oldMachine{machine: *m, into: m})
			m.disk.harmed = true
			m.replaceDisk()
		}
		s.startAll()
		s.awaitThat("the shard is whole", func() bool {
			s.recoverLost()
			return s.allWhole()
		})
		s.rest()
		s.apply(survivor)
		for _, m := range s.machines {
			m.stop(killed)
		}
		s.serveNothing(old)
	})
}
