//go:build ignore

package sim

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestKnownReplacedDiskRunsAgain(t *testing.T) {
	shape := calmShape(4)
	shape.window = 5 * time.Minute
	tellOn(t, shape, func(s script) {
		victim, swapped, away := s.cast()
		holder := s.others()[0]
		swapped.stop(killed)
		oldDisk, oldKept := swapped.disk, swapped.kept
		held := true
		for _, m := range []*machine{victim, away} {
			m.holdsStream = func(*stream) bool { return held }
		}
		s.wipe(swapped)
		swapped.start()
		s.until("the refill has begun", func() bool {
			return len(victim.process.core.Replica(0).Summary().Group.Members) == 4 && len(away.process.core.Replica(0).Summary().Group.Members) == 4
		})
		s.runFor(2 * time.Second)
		old := s.layout()
		away.stop(killed)
		victim.backUp()
		swapped.stop(killed)
		newDisk := swapped.disk
		swapped.disk, swapped.kept, oldDisk.gone = oldDisk, oldKept, false
		held = false
		swapped.start()
		s.awaitOwner()
		s.runFor(5 * time.Second)
		s.place(0, victim.id, away.id, holder.id)
		s.awaitThat("the replica is deleted", func() bool { return swapped.process.core.Replica(0) == nil })
		s.runFor(15 * time.Second)
		wr := s.apply(victim)
		s.cutPower()
		s.runFor(time.Second)
		if os.Getenv("CONTROL") != "" {
			s.startAll()
			s.awaitOwner()
			s.keepsResult(victim, wr)
			return
		}
		s.putBack(victim)
		swapped.disk = newDisk
		stale := *old
		stale.Nodes = slices.Clone(old.Nodes)
		stale.Nodes[slices.IndexFunc(old.Nodes, func(n cluster.Node) bool { return n.ID == holder.id })].Gone = true
		mend := s.putBackMap(&stale, victim, away, swapped)
		victim.start()
		away.start()
		swapped.start()
		s.staysOwnerless()
		mend()
		s.waitsForHolder(wr, holder)
	})
}
