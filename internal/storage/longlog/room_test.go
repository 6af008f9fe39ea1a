package longlog

import (
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// lack puts the log on a disk that lacks so much of its reserve. The store still has the texts of some volumes, so those free nothing.
func (r *rig) lack(bytes int64, inStore ...string) {
	own := func() (sum int64) {
		files, _ := r.sizes()
		for path, size := range files {
			if !slices.Contains(inStore, strings.TrimPrefix(path, "/log/")) {
				sum += size
			}
		}
		return sum
	}
	before := own()
	r.config.HasOtherNames = func(info fs.FileInfo) bool { return slices.Contains(inStore, info.Name()) }
	r.config.Usage = func() (vfs.DiskUsage, error) {
		return vfs.DiskUsage{TotalBytes: 4 * minReserve, AvailBytes: uint64(minReserve - bytes + before - own())}, nil
	}
}

func borrowingRig(t *testing.T) *rig {
	r := newCompactRig(t, 1)
	for range 4 {
		r.fillWithLoans(9, 20_000)
	}
	return r
}

func TestVolumesStayIfTheStoreStillHasTheirTexts(t *testing.T) {
	r := borrowingRig(t)
	r.lack(100_000, "0-1.texts", "0-2.texts", "0-3.texts", "0-4.texts", "0-5.texts")
	r.NoError(GiveWay(r.config))
	r.NoError(r.Trim())
	r.fillWithLoans(9, 20_000)
	r.Empty(r.missing(0, 2, 1))
}

func TestOnlyWhatIsFreedCounts(t *testing.T) {
	for _, giveWay := range []func(*rig) error{func(r *rig) error { return r.Trim() }, func(r *rig) error { return GiveWay(r.config) }} {
		r := borrowingRig(t)
		r.lack(100_000, "0-1.texts", "0-2.texts")
		r.NoError(giveWay(r))
		r.Equal([]string{"/log/0-4.texts", "/log/0-4.vol", "/log/manifest"}, r.paths())
	}
}

func TestAllVolumesGoFromADiskThatIsFull(t *testing.T) {
	r := borrowingRig(t)
	r.lack(minReserve-1000, "0-1.texts", "0-2.texts", "0-3.texts", "0-4.texts")
	r.NoError(r.Trim())
	r.Equal([]string{"/log/manifest"}, r.paths())
}
