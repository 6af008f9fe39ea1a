package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "replaced-disk-is-heard", breaks: SameEntries, script: "TestReplacedDiskHelpsNoMoveThatARebootCouldMiss",
		file: "engine/shard/replica.go",
		old:  "r.refilling && r.roster.ignoresReplaced(", new: "false && r.roster.ignoresReplaced(",
	}, plantedBug{
		name: "refill-is-called-off-in-one-change", breaks: SameEntries, script: "TestReplacedDiskHelpsNoMoveThatARebootCouldMiss",
		file: "engine/membership/plan.go",
		old:  "!added && slices", new: "!added && false && slices",
	})
}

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

// The replaced disk runs again, and the shard is told to leave it. If a write is confirmed after that move, the owner's disk and the
// catalog are put back, and the replaced disk gives way to the new one again. The third voter misses all but the move's first changes.
func TestReplacedDiskHelpsNoMoveThatARebootCouldMiss(t *testing.T) {
	for name, logged := range map[string]int{"no change": 0, "one change": 1, "two changes": 2, "three changes": 3} {
		t.Run("the third voter logs "+name, func(t *testing.T) {
			shape := calmShape(4)
			shape.window = 5 * time.Minute
			tellOn(t, shape, func(s script) {
				victim, swapped, away := s.cast()
				holder := s.others()[0]
				swap := s.replaceAndKeep(swapped, victim, away)
				stale := *s.layout()
				if swap(); logged > 0 {
					swapped.start()
					s.untilAcknowledged(logged, victim, away)
				}
				away.stop(powerCut)
				victim.backUp()
				swapped.start()
				s.place(0, victim.id, away.id, holder.id)
				s.runFor(10 * timeout.Longest)
				if swapped.process.core.Replica(0) != nil {
					s.Less(logged, 3)
					s.Nil(s.owner(0))
					s.Equal([]cluster.Wait{{For: away.id, Shards: []uint32{0}, Silent: true}}, victim.process.core.Report().Waits)
					away.start()
					s.insist(s.keys[0])
					return
				}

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
				mend()
				s.waitsForHolder(wr, holder)
			})
		})
	}
}

// untilAcknowledged runs until the owner has applied some changes of members, of which the follower has only logged the last.
func (s script) untilAcknowledged(changes int, owner, follower *machine) {
	replica := owner.process.core.Replica(0)
	for ; changes > 0 && len(replica.Summary().Group.Members) > 3; changes-- {
		before := replica.Summary().Group.Members
		s.until("the owner has applied a change", func() bool { return !slices.Equal(replica.Summary().Group.Members, before) })
	}
	s.True(slices.ContainsFunc(follower.process.core.Replica(0).Log().Unapplied(), raftlog.Entry.ChangesMembers))
}

// A node dies during another's refill, and the replaced disk is the way back to a majority.
func TestReplacedDiskCountsAgainOnceTheThirdVoterIsGivenUp(t *testing.T) {
	for name, giveUp := range map[string]func(script, *machine){
		"done without": func(s script, dead *machine) { s.True(s.doWithout(func(m *machine) bool { return m == dead })) },
		"removed":      func(s script, dead *machine) { s.destroy(dead) },
		"emptied":      func(s script, dead *machine) { s.wipe(dead); dead.start() },
	} {
		t.Run(name, func(t *testing.T) {
			shape := calmShape(4)
			shape.window = 5 * time.Minute
			tellOn(t, shape, func(s script) {
				owner, swapped, dead := s.cast()
				swap := s.replaceAndKeep(swapped, owner, dead)
				wr := s.apply(owner)
				dead.stop(powerCut)
				swap()
				swapped.start()
				s.staysOwnerless()
				giveUp(s, dead)
				s.awaitOwner()
				s.replays(swapped, wr)
			})
		})
	}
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
