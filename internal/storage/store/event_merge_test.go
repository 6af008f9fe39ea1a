package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// withSmallSteps gives a depot's store such sizes that a merge of runs takes several steps.
func withSmallSteps(s *Store) *Store {
	s.sizes.segment, s.sizes.spread, s.sizes.runFanIn, s.sizes.pack = 8<<10, 2, 32, 1<<10
	s.sizes.widestMerge = 0
	return s
}

// isMergingRuns reports whether a merge has begun and not ended.
func (s *Store) isMergingRuns() bool {
	return slices.ContainsFunc(s.view.files, func(file *segment) bool { return file.mergingTo.Load() != 0 })
}

// step does chores up to the next step of a merge of runs, and reports whether there was one.
func (d *depot) step() bool {
	for before := d.Tidied().Runs; d.Tidied().Runs == before; {
		more, err := d.Tidy()
		if require.NoError(d.t, err); !more {
			return false
		}
	}
	return true
}

// withAMergeDue returns a depot with as many runs as one merge takes.
func withAMergeDue(t *testing.T, disk vfs.FS) *depot {
	d := openDepot(t, disk, 40)
	for range withSmallSteps(d.Store).sizes.runFanIn {
		d.scan(0, len(d.keys))
	}
	return d
}

func TestHistoriesAndSnapshotsAreWholeAfterACrashInAMergeOfRuns(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	d := withAMergeDue(t, disk)
	defer d.Close()
	var images []*memDisk
	for d.step() {
		images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	require.Greater(t, len(images), 4)
	for _, image := range images {
		s, _ := mustOpen(t, depotConfig(image))
		d.check(withSmallSteps(s))
		require.NoError(t, copyShard(s, 1, state.Summary{Shard: 1}))
		d.check(s)
		require.NoError(t, s.Close())
	}
}

func TestARestartRepeatsNoStepOfAMerge(t *testing.T) {
	t.Parallel()
	disk := &mergeMeter{FS: newMemDisk()}
	d := withAMergeDue(t, disk)
	steps, events := 0, totalItems(d.view.files)
	for ; d.step(); steps++ {
		require.Less(t, steps, len(d.keys))
		require.NoError(t, d.Close())
		d.Store, _ = mustOpen(t, depotConfig(disk))
		d.check(withSmallSteps(d.Store))
	}
	defer d.Close()
	require.Greater(t, steps, 4)
	require.Len(t, d.view.files.runs(), 1)
	require.Equal(t, events, totalItems(d.view.files))
}

func totalItems(segments []*segment) (items int) {
	for _, s := range segments {
		items += s.items
	}
	return items
}

// Parcels are erased on both sides of where the merge has got to, and the tree's merges join the others' pointers.
func TestAnErasureInTheMidstOfAMergeOfRunsLeavesTheDisk(t *testing.T) {
	t.Parallel()
	for steps := 1; ; steps++ {
		disk := newMemDisk()
		d := withAMergeDue(t, disk)
		for range steps {
			d.step()
		}
		if !d.isMergingRuns() {
			require.Greater(t, steps, 4)
			require.NoError(t, d.Close())
			return
		}
		secrets := slices.Concat(d.erase(0), d.erase(19), d.erase(38))
		d.scan(1, 19)
		require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
		// The merge waits, while all else that is due gets done.
		merging := d.view.files[0]
		merging.busy = true
		tidyFully(t, d.Store)
		require.True(t, d.isMergingRuns())
		d.check(d.Store)
		merging.busy = false
		tidyFully(t, d.Store)
		require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)), "after %d steps", steps)
		d.check(d.Store)
		require.NoError(t, errors.Join(d.Scrub(), d.Close()))
	}
}

func TestAMergeOfLargeRunsNeedsLittleSpareRoom(t *testing.T) {
	t.Parallel()
	d := openDepot(t, newMemDisk(), 600)
	defer d.Close()
	const runs = 4
	withSmallSteps(d.Store).sizes.runFanIn = runs
	var before, most int
	for range runs * runs {
		d.scan(0, len(d.keys))
	}
	// Merges this small would leave such runs alone, so the tiers are begun by hand.
	merge := func(inputs []*segment) {
		v, err := d.survey()
		require.NoError(t, err)
		v.chores = nil
		v.addStep(inputs, inputs[0].lowest, inputs[len(inputs)-1].highest, hull(inputs).start)
		d.begin(v.chores[0])
		require.NoError(t, d.do(t.Context(), v.chores[0]))
		for most = 0; d.isMergingRuns(); d.step() {
			most = max(most, totalSize(d.view.files))
		}
	}
	for some := range slices.Chunk(d.view.files, runs) {
		merge(some)
	}
	before = totalSize(d.view.files)
	merge(d.view.files)
	require.Len(t, d.view.files.runs(), 1)
	require.Less(t, most, before+before/10)
	d.check(d.Store)
}

func TestAMergeOfRunsIsNotBegunWithoutRoomForIt(t *testing.T) {
	t.Parallel()
	d := withAMergeDue(t, newMemDisk())
	defer d.Close()
	all := totalSize(d.view.files)
	d.usage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: uint64(all)}, nil }
	for d.step() {
		require.Less(t, totalSize(d.view.files), all+all/4)
	}
	require.Less(t, len(d.view.files.runs()), d.sizes.runFanIn/2)
	d.check(d.Store)
}

// A store keeps 65,536 checkpoints here, for which merges of 32 take three tiers.
func TestALargeStoreMergesItsEventsTwice(t *testing.T) {
	t.Parallel()
	const kept, fanIn, size = 1 << 16, 32, 1 << 20
	for widest, tiers := range map[int]int{fanIn: 3, 4096: 2} {
		v := &survey{view: &view{}, sizes: &sizes{segment: size, spread: 1 << 20, runFanIn: fanIn, widestMerge: widest}, spareRoom: 1 << 50}
		newRun := func(lowest, highest uint64) *segment {
			c := census{lowest: lowest, highest: highest, size: size * int(highest-lowest+1)}
			return &segment{level: eventsLevel, span: slotSpan(1), census: c}
		}
		copied := 0
		for origin := uint64(1); origin <= 3*kept; origin++ {
			v.files = append(v.files.from(max(origin, kept)-kept), newRun(origin, origin))
			if origin%fanIn != 0 {
				continue
			}
			for v.planEventMerges(); len(v.chores) > 0; v.planEventMerges() {
				c := v.chores[0]
				v.files, v.chores = v.files.with(&edit{added: []*segment{newRun(c.lowest, c.highest)}, removed: c.inputs}), nil
				if origin > 2*kept {
					copied += totalSize(c.inputs)
				}
			}
			v.sweepable = nil
		}
		require.InDelta(t, tiers, float64(copied)/(kept*size), 0.3, "with merges of up to %d", widest)
	}
}

func TestAMarkingWaitsUntilMuchIsErased(t *testing.T) {
	t.Parallel()
	const parcels = 320
	d := openDepot(t, newMemDisk(), parcels)
	defer d.Close()
	d.simulation.FanIn = 1 << 30 // No purge falls due.
	for range 30 {
		d.scan(0, parcels)
		tidyFully(t, d.Store)
	}
	markings := 0
	for parcel := range parcels / 2 {
		d.erase(parcel)
		d.save()
		for {
			c, err := d.takeChore()
			if require.NoError(t, err); c == nil {
				break
			} else if c.marks() {
				markings++
			}
			require.NoError(t, d.do(t.Context(), c))
		}
	}
	require.InDelta(t, 8, markings, 5)
}
