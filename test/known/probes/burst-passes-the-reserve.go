//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/core"
)

func TestKnownBurstPassesTheReserve(t *testing.T) {
	shape := forLargeWrites()
	shape.shards = 30
	shape.limits[limit.FirstInProgress] = 1 << 16 // A busy node admits more at once than an idle one.
	tellOn(t, shape, func(s script) {
		const free = 3 << 20
		for shard := range uint32(shape.shards) {
			s.place(shard, 1, 2, 3)
		}
		s.runFor(15 * time.Second)
		s.rest()
		owner := s.machine(1)
		s.apply(owner)
		before := owner.process.core.Stats().LogBytes
		owner.space = &core.DiskSpace{Size: 1 << 30, Free: free}
		for i := range 60 {
			s.submitLarge(owner, s.keys[i%shape.shards])
			if os.Getenv("CONTROL") != "" {
				s.runFor(5 * time.Millisecond)
			}
		}
		s.runFor(time.Second / 10)
		s.Less(owner.process.core.Stats().LogBytes-before, uint64(free), "the owner logged more than was free")
		owner.space = nil
	})
}
