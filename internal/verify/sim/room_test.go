package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
)

func TestNodeWithAFullDiskTakesNoEntriesUntilThereIsRoom(t *testing.T) {
	tell(t, 3, func(s script) {
		full, follower, other := s.cast()
		s.apply(full)
		full.space = &core.DiskSpace{Size: 1 << 30, Free: 1 << 20}
		s.appliesWithin(follower, 3*time.Second)
		applied := full.process.core.Stats().EntriesApplied
		s.runFor(time.Minute)
		s.appliesWithin(follower, time.Second)
		s.NotEqual(full, s.owner(0))
		s.Equal(applied, full.process.core.Stats().EntriesApplied)
		s.ErrorContains(full.process.core.Ready(), "the disk is full")
		s.False(full.process.core.Report().DiskStuck, "its shards would fill the other disks")

		full.space = &core.DiskSpace{Size: 1 << 30, Free: 8 << 20}
		s.runFor(2 * timeout.Memory)
		s.NoError(full.process.core.Ready())
		other.stop(killed)
		s.appliesWithin(full, 3*time.Second)
	})
}
