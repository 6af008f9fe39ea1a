package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// fileOn returns a file of two bytes, whose reads first go through a function.
func fileOn(t *testing.T, read func(offset int64) error) (disk, vfs.File) {
	d := newDisk(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			return read(op.Offset)
		}
		return nil
	})), "")
	file, err := d.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("ab"))
	require.NoError(t, err)
	file, err = d.Open("file")
	require.NoError(t, err)
	return d, file
}

func TestOneHungReadShowsAmongManyThatEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick, hung = 150 * time.Millisecond, 5 * time.Second
		d, file := fileOn(t, func(offset int64) error {
			time.Sleep([]time.Duration{quick, hung}[offset])
			return nil
		})
		read := func(offset int64) { _, _ = file.ReadAt(make([]byte, 1), offset) }
		began := time.Now()
		longestIn := func(span time.Duration) (longest time.Duration) {
			for range span / timeout.Heartbeat {
				go read(0)
				time.Sleep(timeout.Heartbeat)
				longest = max(longest, d.reads.wait(time.Since(began)))
			}
			return longest
		}
		require.LessOrEqual(t, longestIn(time.Minute), quick)
		go read(1)
		require.InDelta(t, hung.Seconds(), longestIn(hung+time.Second).Seconds(), 0.5)
		require.LessOrEqual(t, longestIn(time.Minute), quick)
		time.Sleep(quick)
	})
}
