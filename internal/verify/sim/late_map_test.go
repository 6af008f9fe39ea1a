package sim

import (
	"testing"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A recovery leaves the shard alone, and its owner hears of it only in its peers' packets.
func TestOwnerWithALateMapCallsNoIDLost(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		answered := map[cluster.NodeID]cluster.RunID{}
		for _, m := range s.machines {
			answered[m.id] = m.process.core.Run()
		}
		owner.astray = true
		s.edit(func(layout *cluster.Map) { layout.Extend(cluster.Recovery{ID: 7, Generation: 1}, answered) })
		wr := s.stamped(owner)
		wr.request.Lineage = s.layout().LineageName().String()
		s.runFor(2 * s.shape.window)
		s.Equal(api.Cause_RESTORING, s.ask(owner, wr.lookUp(), wr).Cause)
		owner.astray = false
		owner.refreshLayout()
		s.awaitMap()
		s.Equal(api.Cause_NEVER_ARRIVED, s.ask(owner, wr.lookUp(), wr).Cause)
	})
}
