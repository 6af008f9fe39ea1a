package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/table"
)

// A crashRecorder keeps what a loss of power would leave before each write: none, half or all of what was not synced, in turn.
type crashRecorder struct {
	vfs.FS
	disk     *memDisk
	crashing bool
	images   []*memDisk
}

func newCrashRecorder(disk *memDisk) *crashRecorder {
	c, random := &crashRecorder{disk: disk}, newWriter(1).random
	c.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if c.crashing && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			c.images = append(c.images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(c.images) % 3), RNG: random}))
		}
		return nil
	}))
	return c
}

// during returns the images of some work, and one from after it.
func (c *crashRecorder) during(work func()) []*memDisk {
	c.crashing, c.images = true, nil
	work()
	c.crashing = false
	return append(c.images, c.disk.CrashClone(vfs.CrashCloneCfg{}))
}

// checkRecovery takes a store that has just been opened. It must have every live event, and must lose the secrets by itself.
func (d *depot) checkRecovery(s *Store, disk vfs.FS, secrets []string) {
	d.check(s)
	tidyFully(d.t, s)
	require.Zero(d.t, foundOf(secrets, searchable(d.t, disk, s)))
	d.check(s)
	require.NoError(d.t, errors.Join(s.Scrub(), s.Close()))
}

// Each case erases some parcels whose events are in a merged run and in a checkpoint's file. The power fails before
// each of the writes that follow.
func TestErasedEventsLeaveTheDiskWhereverItCrashes(t *testing.T) {
	const parcels = 600
	for name, every := range map[string]int{"patched": parcels, "copied": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := newCrashRecorder(newMemDisk())
			d := openDepot(t, disk, parcels)
			defer d.Close()
			for range d.sizes.runFanIn + 1 {
				d.scan(0, parcels)
				tidyFully(t, d.Store)
			}
			var secrets []string
			for parcel := 0; parcel < parcels; parcel += every {
				secrets = append(secrets, d.erase(parcel)...)
			}
			d.save()
			require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
			images := disk.during(func() { tidyFully(t, d.Store) })
			require.Equal(t, name == "patched", d.Tidied().Patches > 0)
			for i := len(images) - 1; i >= 0; i -= thinning {
				s, _ := mustOpen(t, depotConfig(images[i]))
				d.checkRecovery(s, images[i], secrets)
			}
		})
	}
}

// The patch changes packs that lie far apart. If a crash leaves only some of them written back, the power fails again
// before each write of the recovery.
func TestEachStepOfAPatchSurvivesACrash(t *testing.T) {
	t.Parallel()
	disk := newCrashRecorder(newMemDisk())
	d := settledDepot(t, disk, 450)
	defer d.Close()
	name := table.Name(d.view.files[0].main.Number)
	secrets := slices.Concat(d.erase(60), d.erase(220), d.erase(380))
	d.save()
	require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
	before := readFile(t, disk, name)
	images := disk.during(func() { tidyFully(t, d.Store) })
	after := readFile(t, disk, name)

	steps := map[string]int{}
	for _, image := range images {
		file, again := readFile(t, image, name), newCrashRecorder(image)
		s, _ := mustOpen(t, depotConfig(again))
		step := "half written back"
		switch pending := s.view.files[0].patch != nil; {
		case bytes.Equal(file, before) && !pending:
			step = "not committed"
		case bytes.Equal(file, before):
			step = "committed"
		case bytes.Equal(file, after) && pending:
			step = "written back"
		case bytes.Equal(file, after):
			step = "done"
		}
		d.check(s)
		if steps[step]++; step == "half written back" && steps[step] == 1 {
			for _, second := range again.during(func() { tidyFully(t, s) }) {
				reopened, _ := mustOpen(t, depotConfig(second))
				d.checkRecovery(reopened, second, secrets)
			}
		}
		d.checkRecovery(s, image, secrets)
	}
	require.Len(t, steps, 5, "%v", steps)
}

// Some parcels are erased before the merge, which copies their events all the same. Others are erased after its
// second step, on both sides of where it has got to.
func TestEachStepOfAMergeOfRunsSurvivesACrash(t *testing.T) {
	t.Parallel()
	disk := newCrashRecorder(newMemDisk())
	d := withAMergeDue(t, disk)
	defer d.Close()
	unfinished := 0
	check := func(images []*memDisk, secrets []string) {
		for i := len(images) - 1; i >= 0; i -= thinning {
			s, _ := mustOpen(t, depotConfig(images[i]))
			if s.isMergingRuns() {
				unfinished++
			}
			d.checkRecovery(withSmallSteps(s), images[i], secrets)
		}
	}
	secrets := slices.Concat(d.erase(3), d.erase(35))
	d.save()
	require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
	check(disk.during(func() { d.step(); d.step() }), secrets)
	require.True(t, d.isMergingRuns())

	later := slices.Concat(d.erase(0), d.erase(38))
	d.save()
	require.Equal(t, len(later), foundOf(later, searchable(t, disk, d.Store)))
	check(disk.during(func() { tidyFully(t, d.Store) }), slices.Concat(secrets, later))
	require.Greater(t, unfinished*thinning, int(d.Tidied().Runs))
}
