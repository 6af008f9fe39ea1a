package longlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
