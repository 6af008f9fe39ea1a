package longlog

import (
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// withPassingErrors runs a test on logs of five volumes that can't be read, until it clears the fault.
func withPassingErrors(t *testing.T, test func(r *rig, errno syscall.Errno)) {
	for errno, kind := range map[syscall.Errno]errorfs.OpKind{syscall.EMFILE: errorfs.OpOpen, syscall.EIO: errorfs.OpFileReadAt} {
		r := newRig(t, 1)
		r.fill(5, 0)
		r.fault = func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, ".vol") {
				return errno
			}
			return nil
		}
		test(r, errno)
	}
}

func TestAnErrorThatPassesIsNoGap(t *testing.T) {
	withPassingErrors(t, func(r *rig, errno syscall.Errno) {
		r.ErrorIs(r.Export(io.Discard, r.replica(0).Whole(), math.MaxInt), errno)
		r.Equal(Elsewhere, r.Read([]Cursor{{Next: 2}}, 100)[0].Status)
		r.fault = nil
		r.Empty(r.missing(0, 2, 100))
	})
}

func TestAnErrorThatPassesMakesNoVolumeOlder(t *testing.T) {
	withPassingErrors(t, func(r *rig, errno syscall.Errno) {
		r.Advance(keep-4*time.Minute, keep)
		err := r.Trim()
		r.fault = nil
		r.NoError(r.Trim())
		r.Equal([]uint64{2}, r.missing(0, 2, 100))
		r.ErrorIs(err, errno)
	})
}

func TestRestartsDoNotStopTheClockOfAnIdleLog(t *testing.T) {
	r := newRig(t, 1)
	r.fill(1, 0)
	for range 2*clockSaves + 1 {
		r.restart(false)
		r.Advance(keep/clockSaves/2, keep)
		r.NoError(r.Trim())
	}
	r.Zero(r.Stats().Bytes)
}

func TestAnUnreadableInodeKeepsNoOtherVolume(t *testing.T) {
	const bad = "/log/0-2.vol"
	r := newRig(t, 1)
	r.fill(5, 0)
	r.fault = func(op errorfs.Op) error {
		switch {
		case op.Path != bad:
			return nil
		case op.Kind == errorfs.OpRemove:
			return syscall.EIO
		}
		return errors.Join(durable.ErrBadSector, syscall.EIO)
	}
	r.Advance(keep, keep)
	r.NoError(r.Trim())
	files, _ := r.sizes()
	r.Equal([]string{bad, "/log/manifest"}, slices.Sorted(maps.Keys(files)))
}
