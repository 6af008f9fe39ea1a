package sim

import (
	"testing"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// In these stories n2 reboots while n1 is away, and an operator does without n1. Then n3 dies, and n1 returns.

func tellOfReadmission(t *testing.T, story func(s script, n []*machine)) {
	shape := calmShape(6)
	shape.shards = 2
	tellOn(t, shape, func(s script) {
		n := append([]*machine{nil}, s.machines...)
		s.place(0, 2, 1, 3)
		s.place(1, 2, 3, 4)
		s.rest()
		n[1].stop(killed)
		n[1].absent = true
		s.reboot(n[2])
		s.awaitThat("n2 goes on", func() bool { return !s.doWithout(isAbsent) && n[2].process.core.Ready() == nil })
		story(s, n)
	})
}

func TestReturnedNodeStopsNoShardThatItIsNotIn(t *testing.T) {
	tellOfReadmission(t, func(s script, n []*machine) {
		s.lose(n[3])
		s.runFor(timeout.Longest)
		n[1].absent = false
		n[1].start()
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[1])
	})
}

func TestReturnedNodeCanTakeADeadOnesReplicas(t *testing.T) {
	tellOfReadmission(t, func(s script, n []*machine) {
		s.place(0, 2, 5, 3)
		s.awaitThat("n1 is replaced", func() bool { return s.isPlaced(0) })
		s.lose(n[3])
		n[1].absent = false
		n[1].start()
		s.place(1, 2, 1, 4)
		s.awaitThat("the replica is rebuilt", func() bool { return s.isPlaced(1) })
	})
}

// isPlaced reports whether a shard's voters are those of its placement. It asks nothing of nodes that are down.
func (s script) isPlaced(shard uint32) bool {
	owner := s.owner(shard)
	if owner == nil {
		return false
	}
	owned := owner.process.core.Replica(shard).Describe()
	return owned.Settled && owned.Revision == s.layout().Placements[shard].Revision
}
