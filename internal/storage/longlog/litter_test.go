package longlog

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func (r *rig) giveWayByAByte() (left map[string]int64) {
	config := r.config
	config.Usage = func() (vfs.DiskUsage, error) {
		return vfs.DiskUsage{TotalBytes: 2 * minReserve, AvailBytes: minReserve - 1}, nil
	}
	r.NoError(GiveWay(config))
	left, _ = r.sizes()
	return left
}

func TestUnlistedVolumesGiveWayFirst(t *testing.T) {
	r, other := newRig(t, 1), newRig(t, 1)
	other.fill(3, 1000)
	r.NoError(r.copyFrom(other, 0))
	r.fill(3, 1000)
	listed, before := r.sizes()
	_, err := r.Stage(other.export(0), other.replica(0).Whole())
	r.NoError(err)
	_, after := r.sizes()
	r.Greater(after, before)
	r.Equal(listed, r.giveWayByAByte())
	r.restart(false)
	r.Empty(r.missing(0, 2, 100))

	r.NoError(r.files.Remove("/log/manifest"))
	r.Empty(r.giveWayByAByte())
}

func TestACrashBringsBackNoVolumeThatTheManifestHasForgotten(t *testing.T) {
	r, other := newRig(t, 1), newRig(t, 1)
	other.fill(3, 10)
	r.NoError(r.copyFrom(other, 0))
	r.fill(3, 10)
	// Such an image has the new names that are not synced, and also the old ones whose deletion is not.
	var images []*vfs.MemFS
	r.fault = func(errorfs.Op) error {
		images = append(images, r.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}))
		return nil
	}
	r.Advance(keep, keep)
	r.NoError(r.Trim())
	r.fault = nil
	for i, image := range images {
		r.files = image
		r.restart(true)
		r.Advance(keep, keep)
		r.NoError(r.Trim())
		left, _ := r.sizes()
		delete(left, "/log/manifest.new")
		r.Len(left, 1, "crash %d", i)
	}
}
