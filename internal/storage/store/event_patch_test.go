package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// settledDepot has one event file, with four events of each parcel.
func settledDepot(t *testing.T, disk vfs.FS, parcels int) *depot {
	d := openDepot(t, disk, parcels)
	d.sizes.glance = 1 << 30 // No chore then runs in the midst of another.
	for range d.sizes.runFanIn {
		d.scan(0, parcels)
	}
	tidyFully(t, d.Store)
	require.Len(t, d.view.files, 1)
	return d
}

func TestAnEarlyErasureCopiesOnlyItsPack(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	d := settledDepot(t, disk, 3000)
	defer d.Close()
	name := table.Name(d.view.files[0].main.Number)
	before, secrets := readFile(t, disk, name), d.erase(1500)
	d.save()
	require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
	for d.view.files[0].patch == nil {
		more, err := d.Tidy()
		require.True(t, more, err)
	}
	require.Less(t, d.view.files[0].patch.Size, int64(len(before)/50))
	d.check(d.Store)

	tidyFully(t, d.Store)
	require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
	require.Equal(t, before[:len(before)/10], readFile(t, disk, name)[:len(before)/10])
	d.check(d.Store)
}

func TestAPatchWaitsForASnapshotThatNeedsTheEvents(t *testing.T) {
	t.Parallel()
	for _, mergedMeanwhile := range []bool{false, true} {
		disk := newMemDisk()
		d := settledDepot(t, disk, 600)
		want, err := export(d, 0)
		require.NoError(t, err)
		pinned, secrets := d.Export(0), d.erase(300)
		d.save()
		tidyFully(t, d.Store)
		require.NotNil(t, d.view.files[0].patch)
		for mergedMeanwhile && d.view.files[0].patch != nil {
			d.scan(301, 600)
			tidyFully(t, d.Store)
		}
		var got bytes.Buffer
		_, err = pinned.WriteTo(&got)
		require.NoError(t, errors.Join(err, pinned.Close()))
		require.True(t, bytes.Equal(want, got.Bytes()))

		tidyFully(t, d.Store)
		require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
		d.check(d.Store)
		require.NoError(t, d.Close())
	}
}

// The packs are so small that each erasure empties some, at a file's ends too. The same file is patched again and again.
func TestPatchesLeaveNoTraceOfAnyParcel(t *testing.T) {
	t.Parallel()
	const parcels = 120
	for _, pack := range []int{1, 100, 700} {
		disk, random := newMemDisk(), newWriter(uint64(pack)).random
		d := openDepot(t, disk, parcels)
		d.sizes.pack, d.sizes.widePack = pack, pack
		for range d.sizes.runFanIn {
			d.scan(0, parcels)
		}
		for _, parcel := range slices.Concat([]int{0, parcels - 1, 3, parcels - 4}, random.Perm(parcels)[:30]) {
			secrets := d.erase(parcel)
			d.save()
			tidyFully(t, d.Store)
			require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
			d.check(d.Store)
			require.NoError(t, errors.Join(d.Scrub(), readAll(d.Store)))
			// An index has keys in parts, which no search would find. So nothing may be left of a longer one.
			main := d.view.files[0].main
			require.Empty(t, bytes.Trim(readFile(t, disk, table.Name(main.Number))[main.Size:], "\x00"))
		}
		require.Greater(t, d.Tidied().Patches, uint64(20))
		require.NoError(t, d.Close())
	}
}

func TestADamagedPatchCostsTheShardsOfItsFile(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	d := settledDepot(t, disk, 600)
	secrets := d.erase(300)
	d.save()
	for d.view.files[0].patch == nil {
		more, err := d.Tidy()
		require.True(t, more, err)
	}
	name := table.Name(d.view.files[0].patch.Number)
	require.NoError(t, d.Close())
	flipBit(t, disk, name, 800)

	s, _ := mustOpen(t, depotConfig(disk))
	require.ErrorIs(t, s.Scrub(), state.ErrBadBlock)
	require.NoError(t, s.Close())
	s, checkpoint := mustOpen(t, depotConfig(disk))
	defer s.Close()
	require.Empty(t, s.view.soundSlots())
	require.NoError(t, s.Scrub(), "the node would restart for ever")
	tidyFully(t, s)
	for _, summary := range checkpoint.Summaries {
		require.NoError(t, s.Replace([]state.Replacement{{Summary: summary}}))
	}
	tidyFully(t, s)
	require.Zero(t, foundOf(secrets, searchable(t, disk, s)))
}

// The store tidies by itself here, while one goroutine reads the histories that stay and another takes snapshots.
func TestReadersOverlapPatches(t *testing.T) {
	t.Parallel()
	const parcels = 900
	disk := newMemDisk()
	d := settledDepot(t, disk, parcels)
	require.NoError(t, d.Close())
	config := depotConfig(disk)
	config.Simulation = nil
	d.Store, _ = mustOpen(t, config)
	defer d.Close()
	d.PurgeWithin(0, 0)

	ctx, stop := context.WithCancel(t.Context())
	var readers errgroup.Group
	defer func() { stop(); require.NoError(t, readers.Wait()) }()
	readers.Go(func() (err error) {
		for n := 0; err == nil && ctx.Err() == nil; n++ {
			_, err = d.Events(1, d.keys[(3*n+1)%parcels], "history", 1, 4)
		}
		return err
	})
	readers.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			_, err = export(d, 1)
		}
		return err
	})
	for round := range uint64(3) {
		d.erase(300 * int(round))
		d.save()
		require.Eventually(t, func() bool { return d.Tidied().Patches > round }, time.Minute, time.Millisecond)
	}
}

// Only a real disk is read past the kernel's cache.
func TestAPatchedFileOnARealDisk(t *testing.T) {
	t.Chdir(t.TempDir())
	d := settledDepot(t, vfs.Default, 600)
	defer d.Close()
	secrets := d.erase(300)
	d.save()
	for more := true; more; {
		var err error
		more, err = d.Tidy()
		require.NoError(t, errors.Join(err, d.Scrub()))
		d.check(d.Store)
	}
	require.EqualValues(t, 1, d.Tidied().Patches)
	require.Zero(t, foundOf(secrets, searchable(t, vfs.Default, d.Store)))
}

func TestPatchesStayWithinTheirMemory(t *testing.T) {
	t.Parallel()
	const memory = 32 << 10
	for erased, patches := range map[int]uint64{1: 1, 150: 0} {
		disk := newMemDisk()
		d := settledDepot(t, disk, 3000)
		d.sizes.patches = memory
		var secrets []string
		for parcel := range erased {
			secrets = append(secrets, d.erase(parcel)...)
		}
		d.save()
		require.True(t, d.view.files[0].worthPatching(d.sizes))
		tidyFully(t, d.Store)
		require.Equal(t, patches, d.Tidied().Patches, "after %d erasures", erased)
		require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
		d.check(d.Store)
		require.NoError(t, d.Close())
	}
}
