package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// replaceAndKeep begins a node's refill, and keeps its old machine. Each call of swap stops the node and gives it the other of its two disks.
func (s script) replaceAndKeep(m *machine, others ...*machine) (swap func()) {
	m.stop(killed)
	disk, kept := m.disk, m.kept
	resume := s.beginRefill(m, others...)
	s.runFor(2 * time.Second)
	return func() {
		m.stop(killed)
		m.disk, m.kept, disk, kept = disk, kept, m.disk, m.kept
		m.disk.gone = false
		resume()
	}
}

// The replaced disk runs again, and the shard leaves it. A write is confirmed after that move. Then the owner's disk and the catalog
// are put back, the replaced disk gives way to the new one again, and the third voter starts on a disk that has missed the move.
func TestReplacedDiskHelpsNoMoveThatARebootCouldMiss(t *testing.T) {
	for _, fate := range []string{"is away", "logs a change", "is done without", "is emptied"} {
		t.Run("the third voter "+fate, func(t *testing.T) {
			shape := calmShape(4)
			shape.window = 5 * time.Minute
			tellOn(t, shape, func(s script) {
				victim, swapped, away := s.cast()
				holder := s.others()[0]
				swap := s.replaceAndKeep(swapped, victim, away)
				stale := *s.layout()
				if swap(); fate == "logs a change" {
					swapped.start()
					s.untilAcknowledged(victim, away)
				}
				away.stop(powerCut)
				victim.backUp()
				swapped.start()
				s.runFor(2 * timeout.Longest)
				old, latest := away.disk, away.disk
				switch fate {
				case "is done without":
					s.doWithout(func(m *machine) bool { return m == away })
				case "is emptied":
					victim.holdsStream = nil
					s.wipe(away)
					away.start()
					s.runFor(2 * timeout.Longest)
					away.stop(powerCut)
					away.disk, latest, old.gone = old, away.disk, false
				}
				s.place(0, victim.id, away.id, holder.id)
				s.until("the shard has left the replaced disk", func() bool { return swapped.process.core.Replica(0) == nil })

				wr := s.apply(victim)
				s.cutPower()
				s.runFor(time.Second)
				s.putBack(victim)
				swap()
				stale.Nodes = slices.Clone(stale.Nodes)
				stale.Nodes[slices.IndexFunc(stale.Nodes, func(n cluster.Node) bool { return n.ID == holder.id })].Gone = true
				mend := s.putBackMap(&stale, victim, away, swapped)
				for _, m := range []*machine{victim, away, swapped} {
					m.start()
				}
				s.staysOwnerless()
				if mend(); latest != old {
					away.stop(powerCut)
					away.disk, old.gone = latest, true
				}
				s.waitsForHolder(wr, holder)
			})
		})
	}
}

// The same history, but the new disk is in another machine, which is only out of reach while the replaced one runs.
// So an unbroken run on the new disk does not show that the replaced disk has stayed off.
func TestReplacedMachineHelpsNoMoveThatARebootCouldMiss(t *testing.T) {
	shape := calmShape(4)
	shape.window = 5 * time.Minute
	tellOn(t, shape, func(s script) {
		victim, swapped, away := s.cast()
		holder := s.others()[0]
		swapped.stop(killed)
		disk, kept := swapped.disk, swapped.kept
		resume := s.beginRefill(swapped, victim, away)
		s.runFor(2 * time.Second)
		stale, successor := *s.layout(), *swapped
		successor.process.pause(time.Hour)
		swapped.process, swapped.disk, swapped.kept, swapped.leads, disk.gone = nil, disk, kept, nil, false
		resume()

		away.stop(powerCut)
		victim.backUp()
		swapped.start()
		s.runFor(2 * timeout.Longest)
		s.place(0, victim.id, away.id, holder.id)
		s.until("the shard has left the replaced disk", func() bool { return swapped.process.core.Replica(0) == nil })
		wr := s.apply(victim)
		s.cutPower()
		s.runFor(time.Second)
		s.putBack(victim)

		p := successor.process
		swapped.process, swapped.disk, swapped.kept, swapped.leads = p, successor.disk, successor.kept, successor.leads
		p.pausedUntil, p.earliest, p.roundAt = s.now, s.now, s.now
		stale.Nodes = slices.Clone(stale.Nodes)
		stale.Nodes[slices.IndexFunc(stale.Nodes, func(n cluster.Node) bool { return n.ID == holder.id })].Gone = true
		mend := s.putBackMap(&stale, victim, away, swapped)
		victim.start()
		away.start()
		s.staysOwnerless()
		mend()
		s.waitsForHolder(wr, holder)
	})
}

// untilAcknowledged runs until the owner has applied a change of members that the follower has only logged.
func (s script) untilAcknowledged(owner, follower *machine) {
	replica := owner.process.core.Replica(0)
	before := replica.Summary().Group.Members
	s.until("the owner has applied a change", func() bool { return !slices.Equal(replica.Summary().Group.Members, before) })
	s.True(slices.ContainsFunc(follower.process.core.Replica(0).Log().Unapplied(), raftlog.Entry.ChangesMembers))
}

// A node dies during another's refill, and the replaced disk is the way back to a majority.
func TestReplacedDiskStandsInForADeadVoter(t *testing.T) {
	shape := calmShape(4)
	shape.window = 5 * time.Minute
	tellOn(t, shape, func(s script) {
		owner, swapped, dead := s.cast()
		swap := s.replaceAndKeep(swapped, owner, dead)
		wr := s.apply(owner)
		dead.stop(powerCut)
		swap()
		swapped.start()
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
		s.replays(swapped, wr)
	})
}

// Beside a gone node the refill begins with the removal of the lost voter, and a reboot then waits for nobody else.
// So the replaced disk must make no majority with the owner.
func TestDiskThatWasReplacedBesideAGoneNodeNeverCountsAgain(t *testing.T) {
	shape := calmShape(4)
	shape.format9 = true // Format 10 has no such removal: see avoided_test.go.
	shape.window = 5 * time.Minute
	tellOn(t, shape, func(s script) {
		owner, swapped, away := s.cast()
		dead := s.others()[0]
		dead.stop(powerCut)
		s.listAsGone(dead, true)
		s.runFor(15 * time.Second)
		swap := s.replaceAndKeep(swapped, owner, away)
		wr := s.apply(owner)
		away.stop(powerCut)
		swap()
		swapped.start()
		s.staysOwnerless()
		s.doWithout(func(m *machine) bool { return m == away })
		s.staysOwnerless()
		away.start()
		s.until("the shard has all its copies", func() bool { return s.lacksCopies() == nil })
		s.replays(swapped, wr)
		s.listAsGone(dead, false)
	})
}

// The node was started on an empty disk by mistake. Its own replica is kept, and needs no snapshot.
func TestReplacedDiskCountsAgainOnceItsRefillIsCalledOff(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, swapped, third := s.cast()
		replica := swapped.process.core.Replica(0).Summary().Replica
		s.replaceAndKeep(swapped, owner, third)()
		swapped.start()
		s.until("the shard has settled", func() bool { return s.survey().Settled(0) })
		s.Equal(replica, swapped.process.core.Replica(0).Summary().Replica)
		third.stop(powerCut)
		s.insist(s.keys[0])
	})
}
