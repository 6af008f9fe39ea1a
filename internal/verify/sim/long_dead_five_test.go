package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Five replicas. Two disks go back, and a former member is empty. No refill is involved.
func TestTwoOfFiveGoBackAndAFormerMemberIsEmpty(t *testing.T) {
	shape := calmShape(6)
	shape.replicas, shape.window = 5, 2*time.Minute
	tellOn(t, shape, func(s script) {
		s.place(0, 1, 2, 3, 4, 5)
		s.rest()
		a, b, leaves, d, e, holder := s.machine(1), s.machine(2), s.machine(3), s.machine(4), s.machine(5), s.machine(6)
		old := s.layout()
		d.stop(killed)
		e.stop(killed)
		s.runFor(time.Second)
		a.backUp()
		b.backUp()
		s.place(0, a.id, b.id, holder.id, d.id, e.id)
		s.until("the replica is deleted", func() bool { return leaves.process.core.Replica(0) == nil })
		s.runFor(15 * time.Second)
		s.wipe(leaves)
		wr := s.apply(a)
		s.cutPower()
		s.runFor(time.Second)
		s.putBack(a)
		s.putBack(b)
		stale := *old
		stale.Nodes = slices.Clone(old.Nodes)
		stale.Nodes[slices.IndexFunc(old.Nodes, func(n cluster.Node) bool { return n.ID == holder.id })].Gone = true
		mend := s.putBackMap(&stale, a, b, leaves, d, e)
		for _, m := range s.machines[:5] {
			m.start()
		}
		s.staysOwnerless()
		s.ErrorContains(a.process.core.Ready(), "waybill node do-without "+holder.String())
		mend()
		s.waitsForHolder(wr, holder)
	})
}
