package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

func noPulse() error { return nil }

// spoil takes some parcels' events out of the files of the first two shards, and opens the store again.
func (d *depot) spoil(disk *memDisk, parcels ...int) {
	for shard := range uint32(2) {
		require.NoError(d.t, d.MakeHoles(shard, func(key string) bool { return slices.Contains(parcels, slices.Index(d.keys, key)) }))
		d.reopen(disk)
	}
}

// reopen returns the shards that are reported lost.
func (d *depot) reopen(disk *memDisk) (lost []uint32) {
	require.NoError(d.t, d.Close())
	var checkpoint state.Checkpoint
	d.Store, checkpoint = mustOpen(d.t, depotConfig(disk))
	for _, summary := range checkpoint.Summaries {
		if summary.Lost {
			lost = append(lost, summary.Shard)
		}
	}
	return lost
}

// spoiltDepot has parcels 3 and 4 without their first two events, and with their third.
func spoiltDepot(t *testing.T) (*depot, *memDisk) {
	disk := newMemDisk()
	d := openDepot(t, disk, 60)
	t.Cleanup(func() { _ = d.Close() })
	d.scan(0, 60)
	d.scan(0, 60)
	d.spoil(disk, 3, 4)
	d.scan(0, 60)
	return d, disk
}

func TestOneScrubFindsAllShardsWithHoles(t *testing.T) {
	t.Parallel()
	d, disk := spoiltDepot(t)
	require.NoError(t, d.Close())
	config := depotConfig(disk)
	config.Simulation = nil
	d.Store, _ = mustOpen(t, config)
	err := d.AwaitScrub()
	require.False(t, d.Checked())
	require.ErrorIs(t, err, state.ErrBadBlock)
	require.NotErrorIs(t, err, state.ErrDamaged)
	require.Equal(t, []uint32{0, 1}, d.reopen(disk))
	require.Equal(t, []uint32{0, 1}, d.Damaged())
	require.NoError(t, d.Scrub())
}

func TestAShardWithHolesCanStayInUseUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	d, disk := spoiltDepot(t)
	told := map[uint32]bool{}
	d.onHoles = func(shard uint32, needed bool) { told[shard] = needed }
	require.NoError(t, d.Scrub())
	require.Equal(t, map[uint32]bool{0: false, 1: false}, told)

	d.scan(0, 60)
	d.erase(6)
	d.scan(10, 60)
	tidyFully(t, d.Store)
	require.NotZero(t, d.Tidied().Sweeps)
	page, err := d.Events(0, d.keys[3], "history", 3, 4)
	require.NoError(t, err)
	require.Len(t, page, 2)
	heads := d.Export(0)
	require.NoError(t, errors.Join(d.Scan(heads, "", func(_, _ []byte) error { return nil }), heads.Close()))
	_, err = export(d, 1)
	require.ErrorContains(t, err, "lacks events")
	require.Equal(t, map[uint32]bool{0: false, 1: true}, told)
	require.Empty(t, d.Damaged())

	require.NoError(t, d.GiveUp([]uint32{1, 2}))
	require.Equal(t, []uint32{0}, d.InUseWithHoles())
	require.True(t, d.LacksOnlyEvents(1))
	require.Equal(t, []uint32{1}, d.reopen(disk))
}

func TestTheEventsOfAShardThatStaysInUseAreNoGarbage(t *testing.T) {
	t.Parallel()
	d, _ := spoiltDepot(t)
	d.onHoles = func(uint32, bool) {}
	require.NoError(t, d.Scrub())
	d.erase(6)
	d.save()
	for more := true; more; {
		var err error
		more, err = d.Tidy()
		require.NoError(t, err)
		for _, file := range d.view.files {
			require.Less(t, file.deadShare, 0.3)
		}
	}
	require.NotZero(t, d.Tidied().Sweeps, "the erased events must still go")
}

func TestAReadThatMeetsAHoleCostsOnlyItsShard(t *testing.T) {
	t.Parallel()
	d, disk := spoiltDepot(t)
	_, err := d.Events(0, d.keys[3], "history", 1, 3)
	require.ErrorIs(t, err, state.ErrBadBlock)
	require.NotErrorIs(t, err, state.ErrDamaged)
	require.Equal(t, []uint32{0}, d.reopen(disk))
	_, err = export(d, 0)
	require.Error(t, err)

	// A replacement ends the loss, also for the next start.
	require.NoError(t, copyShard(d, 2, state.Summary{Shard: 0}))
	require.Empty(t, d.Damaged())
	require.Empty(t, d.reopen(disk))
	require.NotContains(t, files(t, disk), "holes-in-slot-1")
}

func TestAShardWithHolesKeepsAllTheRest(t *testing.T) {
	t.Parallel()
	d, disk := spoiltDepot(t)
	require.Error(t, d.Scrub())
	d.reopen(disk)
	// The runs are merged, the pointers joined, and the files swept.
	d.scan(0, 60)
	d.erase(6)
	d.scan(10, 60)
	tidyFully(t, d.Store)
	require.NotZero(t, d.Tidied().Runs)
	require.NotZero(t, d.Tidied().Sweeps)

	require.True(t, d.LacksOnlyEvents(0))
	var missing []uint64
	require.NoError(t, d.EachHole(0, noPulse, func(key, field string, first, last uint64) error {
		require.Equal(t, []string{d.keys[3], "history"}, []string{key, field})
		for ; first <= last; first++ {
			missing = append(missing, first)
		}
		return nil
	}))
	require.Equal(t, []uint64{1, 2}, missing)

	var stream bytes.Buffer
	for shard := range uint32(2) {
		remains := d.ExportRemains(shard, noFill)
		_, err := remains.WriteTo(&stream)
		require.NoError(t, err)
		require.NoError(t, remains.Close())
		staged, err := d.Stage(shard, &stream)
		require.NoError(t, err)
		d.install(shard, staged)
	}
	_, err := d.Events(0, d.keys[3], "history", 1, 4)
	require.Equal(t, &state.Gap{First: 1, Next: 3}, err)
	page, err := d.Events(0, d.keys[3], "history", 3, 4)
	require.NoError(t, err)
	require.Equal(t, d.texts[3][2:], []string{page[0].Event, page[1].Event})
	d.texts[3], d.texts[4] = nil, nil
	d.check(d.Store)
	require.NoError(t, d.Scrub())
}

// Merges pass over a bad block of a lost shard, so it may lack heads and completion records that nothing shows.
func TestAShardWithABadBlockHasNoRemains(t *testing.T) {
	t.Parallel()
	d, _ := spoiltDepot(t)
	d.view.markLost(func(slot) bool { return true }, 0)
	require.False(t, d.LacksOnlyEvents(0))
	remains := d.ExportRemains(0, noFill)
	defer remains.Close()
	_, err := remains.WriteTo(new(bytes.Buffer))
	require.Error(t, err)
}

// Parcel 0 has dead events in an older run, at the positions of those in the bad pack.
func TestABadBlockInAnEventFileCostsOnlyItsEvents(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	d := openDepot(t, disk, 60)
	defer func() { _ = d.Close() }()
	d.scan(0, 60)
	d.erase(0)
	d.scan(0, 60)
	spoil := func(name string) {
		require.NoError(t, d.Close())
		flipBit(t, disk, name, 80)
		d.Store, _ = mustOpen(t, depotConfig(disk))
		require.ErrorIs(t, d.Scrub(), state.ErrBadBlock)
		require.Contains(t, d.reopen(disk), uint32(0))
	}
	spoil(table.Name(d.view.files[1].main.Number))
	d.setLength(0, 1)
	d.setLength(3, 2)
	for range 4 {
		d.scan(4, 60)
	}
	for range 2 {
		require.True(t, d.LacksOnlyEvents(0))
		page, err := d.RemainingEvents(0, d.keys[0], "history", 1, 1)
		require.NoError(t, err)
		require.Empty(t, page)
		page, err = d.RemainingEvents(0, d.keys[3], "history", 1, 2)
		require.NoError(t, err)
		require.Len(t, page, 1)
		require.Equal(t, d.texts[3][0], page[0].Event)
		tidyFully(t, d.Store)
		d.reopen(disk)
	}

	var stream bytes.Buffer
	remains := d.ExportRemains(0, func(key, _ string, first, last uint64, give func(*api.Event) error) (err error) {
		for ; first <= last && err == nil; first++ {
			err = give(&api.Event{Position: first, Event: d.texts[slices.Index(d.keys, key)][first-1]})
		}
		return err
	})
	_, err := remains.WriteTo(&stream)
	require.NoError(t, errors.Join(err, remains.Close()))

	// Nothing may pass over a bad pack of heads unnoticed.
	spoil(table.Name(d.view.ofSlot(d.view.shards[0].slot)[0].main.Number))
	d.reopen(disk)
	require.False(t, d.LacksOnlyEvents(0))
	staged, err := d.Stage(0, &stream)
	require.NoError(t, err)
	d.install(0, staged)
	d.check(d.Store)
}

// A merge of runs looks at no pointer, so it could put a dead event in the place of a lost one.
func TestNoRunsAreMergedOverABadBlockOfAShardWithRemains(t *testing.T) {
	t.Parallel()
	d := openDepot(t, newMemDisk(), 60)
	defer d.Close()
	for range 8 {
		d.scan(0, 60)
	}
	d.view.markLost(func(slot slot) bool { return slot == d.view.shards[0].slot }, d.view.files[0].main.Number)
	tidyFully(t, d.Store)
	require.Zero(t, d.Tidied().Runs)
	require.NoError(t, d.Replace([]state.Replacement{{Summary: state.Summary{Shard: 0}}}))
	tidyFully(t, d.Store)
	require.NotZero(t, d.Tidied().Runs)
}

func TestANewCopyWithAHoleIsDiscarded(t *testing.T) {
	t.Parallel()
	source := agedDepot(t)
	d := source.emptyTwin(newMemDisk(), format9)
	whole := d.stageFrom(source, 0)
	require.NoError(t, d.CheckCopy(whole, noPulse))
	before := d.view.files

	harmed := d.stageFrom(source, 1)
	d.view = d.view.with(&edit{removed: without(d.view.files, before)[:1]})
	require.ErrorContains(t, d.CheckCopy(harmed, noPulse), "lacks events")
	require.Len(t, d.live().staged, 1)
	d.install(0, whole)
}

func TestASweepThatPassedOverALiveSlotIsNotCommitted(t *testing.T) {
	t.Parallel()
	source, disk := agedDepot(t), newMemDisk()
	source.erase(900)
	d := source.emptyTwin(disk, format9)
	d.refillFrom(source)
	sweep, its := d.takeSweep(), d.view.shards[0]
	// The shard is out of sight while the sweep walks the tree, and back before its commit.
	<-d.wake
	delete(d.view.shards, 0)
	d.simulation.Interleave = func() error {
		if len(sweep.passedOver) > 0 {
			d.view.shards[0] = its
		}
		return nil
	}
	require.ErrorContains(t, d.do(t.Context(), sweep), "for dead")
	d.reopen(disk)
	d.check(d.Store)
}
