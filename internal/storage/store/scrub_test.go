package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

func noThrottle() *throttle { return nil }

// A scrub lists its segments when it begins, and may take an hour to reach one.
func TestScrubChecksAFileThatWasPatchedWhileItWaited(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	d := settledDepot(t, disk, 600)
	defer d.Close()
	listed := d.view.files[0]
	d.erase(300)
	d.save()
	tidyFully(t, d.Store)
	require.EqualValues(t, 1, d.Tidied().Patches)

	flipInPlace(t, disk, table.Name(listed.main.Number), 800)
	require.ErrorIs(t, (&scrubber{store: d.Store}).check(listed), state.ErrBadBlock)
}

// Only a real disk is read past the kernel's cache.
func TestEveryReaderOfAScrubReportsDamageOnARealDisk(t *testing.T) {
	t.Chdir(t.TempDir())
	d := settledDepot(t, vfs.Default, 600)
	d.scan(0, 600)
	require.NoError(t, d.scrub(scrubReaders, noThrottle))
	require.Zero(t, d.Stats().UncheckedBytes)
	var tables []*table.Table
	for _, in := range d.view.all() {
		tables = append(tables, in.tables()...)
	}
	require.Greater(t, len(tables), 2)
	defer d.Close()
	for _, spoilt := range tables {
		for _, bit := range []int{80, 8*int(spoilt.Size) - 1} {
			flipInPlace(t, vfs.Default, table.Name(spoilt.Number), bit)
			require.Error(t, d.scrub(scrubReaders, noThrottle), "%s, bit %d", table.Name(spoilt.Number), bit)
			flipInPlace(t, vfs.Default, table.Name(spoilt.Number), bit)
			require.NoError(t, d.scrub(scrubReaders, noThrottle))
		}
	}
}

// flipInPlace is flipBit for a file that a store may have open.
func flipInPlace(t *testing.T, disk vfs.FS, name string, bit int) {
	file, err := disk.OpenReadWrite(disk.PathJoin(testDir, name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{readFile(t, disk, name)[bit/8] ^ 1<<(bit%8)}, int64(bit/8))
	require.NoError(t, errors.Join(err, file.Close()))
}
