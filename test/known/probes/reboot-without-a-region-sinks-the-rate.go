//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
)

// A node that has missed writes to every shard returns beside owners that are overloaded.
func TestKnownReturnedNodeRelievesLate(t *testing.T) {
	shape := withLongLog(3)
	shape.shards = 36
	shape.limits[limit.MessageBytes], shape.limits[limit.FetchShards] = 600, 1
	writes := 60
	if os.Getenv("CONTROL") != "" {
		writes = 0
	}
	tellOn(t, shape, func(s script) {
		first, second, away := s.cast()
		s.edit(func(layout *cluster.Map) { layout.CopyRate = 2000 })
		away.stop(killed)
		s.runFor(3 * time.Second)
		for range writes {
			for _, key := range s.keys[:shape.shards] {
				c := s.newClient()
				c.offset = int64(first.process.clusterTime()) - s.now.Microseconds()
				s.submitWrite(first, c.draft(key))
			}
			s.runFor(100 * time.Millisecond)
		}
		stop := s.strain(20*time.Millisecond, true, first, second)
		away.start()
		s.runFor(20 * time.Second)
		if away.process.core.Stats().Owned == 0 {
			s.violate(Liveness, "the node owns no shard 20 s after its return")
		}
		stop()
		s.edit(func(layout *cluster.Map) { layout.CopyRate = 0 })
	})
}
