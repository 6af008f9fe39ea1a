package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "missed-move-waits-for-no-silent-node", breaks: SyncedOnMajority, script: "TestReplicaThatMissedACopysMoveWaitsForTheOldPeers",
		file: "engine/shard/roster.go",
		old:  "off := n.Draining && n.Gone &&", new: "off := n.ID != 0 &&",
	})
}

// The old peers are down and not drained, and a new member fails before the node returns. The shard must wait, as the
// next story shows. But the node must say for whom, and an operator's leave must end the wait.
func TestReplicaThatMissedAMoveNamesTheOldPeers(t *testing.T) {
	shape := calmShape(6)
	shape.window = 5 * time.Minute
	for _, name := range []string{"paused", "cut off", "restarted"} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, shape, func(s script) {
				first, second, away := s.cast()
				owner, fails := s.others()[0], s.others()[1]
				wr := s.apply(first)
				absences[name](s, away, 3*timeout.Longest)
				s.place(0, owner.id, fails.id, away.id)
				s.until("both have left", func() bool { return first.process.core.Replica(0) == nil && second.process.core.Replica(0) == nil })
				for _, m := range []*machine{first, second, fails} {
					m.stop(killed)
				}
				s.runFor(3 * timeout.Longest)
				s.staysOwnerless()
				for _, m := range []*machine{first, second} {
					if s.owner(0) == nil {
						s.True(away.process.core.DoWithout(m.id), "%v does not wait for %v", away, m)
						s.runFor(2 * timeout.Longest)
					}
				}
				s.insist(s.keys[0])
				s.replays(away, wr)
			})
		})
	}
}

// Every node that runs here, but for n3, is of a copy that has played the story above. So no node can tell the two apart.
// If n3 voted for n4, they would serve without the writes that n1 and n2 have acknowledged since.
func TestReplicaThatMissedACopysMoveWaitsForTheOldPeers(t *testing.T) {
	before := func(s script) {
		for _, m := range s.machines[2:] {
			m.stop(killed)
		}
		s.machine(4).start()
	}
	elsewhere := func(s script) {
		s.leave(true, s.machine(1), s.machine(2), s.machine(4), s.machine(5), s.machine(6))
		s.startAll()
		s.serve()
		s.place(0, 4, 5, 3)
		s.until("both have left", func() bool {
			return s.machine(1).process.core.Replica(0) == nil && s.machine(2).process.core.Replica(0) == nil
		})
	}
	tellFork(t, 6, before, elsewhere, func(s script, copied *world) {
		n1, _, n3 := s.cast()
		copies := []*machine{s.machine(4), s.machine(6)}
		wr := s.serve()
		stopAll(s)
		s.place(0, 4, 5, 3) // The map that n3 gets is the copy's.
		for _, m := range copies {
			s.bringBack(m, copied, true)
			m.start()
		}
		n3.start()
		s.runFor(3 * timeout.Longest)
		s.submitWrite(n3, s.stamped(n3))
		s.staysOwnerless()
		for _, m := range copies {
			s.giveUp(m)
		}
		s.startAll()
		s.awaitOwner()
		s.replays(n1, wr)
	})
}
