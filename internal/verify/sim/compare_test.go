package sim

import (
	"testing"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Both histories add n4 to the shard, and only the copy fills it. The copy does without n1, so n1 and n4 have no marks against each other.
func TestMemberThatBothHistoriesAddedStaysApart(t *testing.T) {
	before := func(s script) {
		n4 := s.machine(4)
		s.place(0, 1, 2, 4)
		s.until("n4 is listed", func() bool {
			_, listed := s.machine(1).process.core.Replica(0).Summary().Group.On(n4.id, n4.disk.id)
			return listed
		})
		n4.stop(killed)
		s.runFor(timeout.Heartbeat)
	}
	for name, copysTerms := range map[string]int{"it would follow the real owner": 0, "it would win a real vote": 3} {
		t.Run(name, func(t *testing.T) {
			elsewhere := func(s script) {
				rehearseOn(2, 3, 4)(s)
				s.until("n3 has left", func() bool { return s.machine(3).process.core.Replica(0) == nil })
				for range copysTerms {
					s.owner(0).restart(killed, 0)
					s.serve()
				}
				s.serve()
			}
			tellFork(t, 4, before, elsewhere, func(s script, copied *world) {
				n1, n2, n3, n4 := s.machine(1), s.machine(2), s.machine(3), s.machine(4)
				for range 3 - copysTerms {
					n1.restart(killed, 0)
					s.serve()
				}
				wr := s.serve()
				s.bringBack(n4, copied, true)
				if copysTerms > 0 {
					s.isolate(n2, 3*timeout.Longest)
					s.isolate(n3, 3*timeout.Longest)
				}
				n4.start()
				last := n4.process.core.Replica(0).Log().Last()
				s.runFor(4 * timeout.Longest)
				if r := n4.process.core.Replica(0); r == nil || r.Log().Last() != last {
					s.violate(SameEntries, "n4 has led the real replicas, or has given up its history")
				} else if leader, _ := r.Leader(); leader != 0 {
					s.violate(SameEntries, "n4 follows the real owner with a copy's log")
				}
				s.NotZero(n4.accuser())
				s.giveUp(n4)
				s.awaitOwner()
				s.replays(n1, wr)
			})
		})
	}
}
