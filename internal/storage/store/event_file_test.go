package store

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// formatsOf returns format 9 for the tests that TestAgainInFormat9 runs.
func formatsOf(t *testing.T) cluster.Formats {
	if strings.HasPrefix(t.Name(), "TestAgainInFormat9/") {
		return format9
	}
	return cluster.Formats{}
}

func TestAgainInFormat9(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"everything at once":  TestEverythingAtOnce,
		"flipped bit":         TestFlippedBitIsHarmlessOrDamage,
		"lost or short file":  TestLostOrShortFileIsHarmlessOrDamage,
		"unreadable file":     TestUnreadableFileIsHarmlessOrDamage,
		"found without reads": TestDamageIsFoundWithoutReads,
		"checked store":       TestCheckedStoreHidesNoDamage,
		"failing disk":        TestFailingDisk,
		"bad block":           TestBadBlockCostsOnlyItsShards,
		"merges go on":        TestMergesGoOnAroundALostShard,
		"shards leave":        TestSpaceComesBackWhenAQuarterOfTheShardsLeave,
		"purge spares":        TestPurgeSparesWhatLives,
		"long history":        TestALongHistoryGivesItsRoomBackSoon,
		"no merge grows":      TestNoMergeGrowsWithTheStore,
		"level disk":          TestTheDiskIsLevelIfParcelsExpireAsTheyArrive,
		"cold look-ups":       TestColdLookUpsTakeFewReadsAndShareTheirWaits,
		"beside a long merge": TestNewerSegmentsAreMergedBesideALongMerge,
		"trims and restarts":  TestARestartForgetsNoneOfWhatTrimsHide,
	} {
		t.Run(name, test)
	}
}

// A depot is a store in format 9 whose parcels have random keys and texts, so that a search of the disk finds them.
type depot struct {
	*Store
	t     *testing.T
	keys  []string
	texts [][]string
}

func depotConfig(disk vfs.FS) Config {
	config := stepwise(testConfig(disk))
	config.sizes = new(defaultSizes)
	config.sizes.runFanIn, config.sizes.minSegment = 4, 1<<10
	config.Simulation.FanIn = 2 // That leaves the purge no grace.
	return config
}

func openDepot(t *testing.T, disk vfs.FS, parcels int) *depot {
	d := &depot{t: t, texts: make([][]string, parcels)}
	d.Store, _ = mustOpen(t, depotConfig(disk))
	for range parcels {
		d.keys = append(d.keys, rand.Text())
	}
	// The first parcel then begins each table, so its key is in the manifest too.
	slices.Sort(d.keys)
	return d
}

func (d *depot) write(parcel int, w entry.Write) {
	w.Key = []byte(d.keys[parcel])
	d.Apply(uint32(parcel%testShards), entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
}

func (d *depot) scan(from, to int) {
	for parcel := from; parcel < to; parcel++ {
		text := rand.Text() + rand.Text() + rand.Text() + rand.Text()
		d.texts[parcel] = append(d.texts[parcel], text)
		scan := entry.Event{Field: []byte("history"), Position: uint64(len(d.texts[parcel])), Text: []byte(text)}
		d.write(parcel, entry.Write{Head: []byte("head"), Events: []entry.Event{scan}})
	}
	d.save()
}

// erase returns the key and the texts that must now leave the disk.
func (d *depot) erase(parcel int) (secrets []string) {
	secrets, d.texts[parcel] = append(d.texts[parcel], d.keys[parcel]), nil
	d.write(parcel, entry.Write{})
	return secrets
}

func (d *depot) save() {
	checkpoint := state.Checkpoint{Formats: format9}
	for shard := range uint32(testShards) {
		checkpoint.Summaries = append(checkpoint.Summaries, state.Summary{Shard: shard})
	}
	require.NoError(d.t, d.BeginCheckpoint(checkpoint)())
}

// check reads every history from a store, but for those of lost shards.
func (d *depot) check(s *Store) {
	for parcel, texts := range d.texts {
		if shard := uint32(parcel % testShards); len(texts) > 0 && !s.view.shards[shard].lost {
			page, err := s.Events(shard, d.keys[parcel], "history", 1, uint64(len(texts)))
			require.NoError(d.t, err)
			require.Len(d.t, page, len(texts))
			for i, event := range page {
				require.Equal(d.t, texts[i], event.Event)
			}
		}
	}
}

// searchable returns all files as they are, and the packs of the store's tables both before compression and before coding.
// Dictionaries lie in the files as they are.
func searchable(t *testing.T, disk vfs.FS, s *Store) string {
	var all []byte
	for _, name := range files(t, disk) {
		all = append(all, readFile(t, disk, name)...)
	}
	for _, in := range s.view.all() {
		for _, searched := range in.tables() {
			c := searched.Cursor(nil, nil)
			for c.Next() {
				plain, err := new(packDecoder).decode(c.Dictionary(), c.Last(), c.Pack())
				require.NoError(t, err)
				all = append(append(all, c.Pack()...), plain...)
			}
			c.Close()
			require.NoError(t, c.Err())
		}
	}
	return string(all)
}

func foundOf(secrets []string, in string) (found int) {
	for _, secret := range secrets {
		if strings.Contains(in, secret) {
			found++
		}
	}
	return found
}

func TestFormat8HasNoEventFiles(t *testing.T) {
	t.Parallel()
	disk, _ := filledDisk(t, newWriter(1), 10)
	s, _ := mustOpen(t, stepwise(testConfig(disk)))
	defer s.Close()
	require.Empty(t, s.view.files)
}

func TestParcelsThatExpireTogetherAreNeverCopied(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	d := openDepot(t, disk, 200)
	defer d.Close()
	for _, from := range []int{0, 100} {
		for range d.sizes.runFanIn {
			d.scan(from, from+100)
		}
		tidyFully(t, d.Store)
	}
	require.Len(t, d.view.files, 2)
	younger := d.view.files[1]
	var secrets []string
	for parcel := range 100 {
		secrets = append(secrets, d.erase(parcel)...)
	}
	d.save()
	require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
	tidyFully(t, d.Store)
	require.Equal(t, eventFiles{younger}, d.view.files)
	require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
	d.check(d.Store)
}

// The erasure comes when a marking or a sweep has already passed the parcels.
func TestAnErasureDuringAChoreIsNotForgotten(t *testing.T) {
	t.Parallel()
	inTheMidstOfEachChore(t, func(d *depot) []string {
		defer d.save()
		return slices.Concat(d.erase(1), d.erase(20))
	})
}

func TestAShardThatLeavesDuringAChoreIsNotForgotten(t *testing.T) {
	t.Parallel()
	inTheMidstOfEachChore(t, func(d *depot) (secrets []string) {
		for parcel := 1; parcel < len(d.keys); parcel += testShards {
			secrets = append(secrets, d.erase(parcel)...)
		}
		require.NoError(t, d.Replace([]state.Replacement{{Summary: state.Summary{Shard: 1}}}))
		require.NoError(t, d.exclusively(func() error { _, err := d.survey(); return err }))
		return secrets
	})
}

// inTheMidstOfEachChore purges an erased parcel again and again. Each time it calls erase before another commit.
func inTheMidstOfEachChore(t *testing.T, erase func(*depot) (secrets []string)) {
	// With two rounds of scans, the event files are merged too.
	inTheMidstOfEach(t, 1, erase)
	inTheMidstOfEach(t, 2, erase)
}

func inTheMidstOfEach(t *testing.T, rounds int, erase func(*depot) (secrets []string)) {
	for chores := 0; ; chores++ {
		disk := newMemDisk()
		d := openDepot(t, disk, 30)
		for range rounds {
			d.scan(0, 10)
			d.scan(10, 30)
		}
		secrets, left := d.erase(0), chores
		d.save()
		d.sizes.glance = 1 << 30 // Interleave is then called only before each commit.
		d.simulation.Interleave = func() error {
			if left--; left == -1 {
				secrets = append(secrets, erase(d)...)
			}
			return nil
		}
		tidyFully(t, d.Store)
		require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)), "after %d chores", chores)
		d.check(d.Store)
		if require.NoError(t, d.Close()); left >= 0 {
			return
		}
	}
}

func TestABadBlockInAnEventFileCostsOnlyItsShard(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	d := openDepot(t, disk, 600)
	d.scan(0, 600)
	name := table.Name(d.view.files[0].main.Number)
	require.NoError(t, d.Close())
	flipBit(t, disk, name, 8*len(readFile(t, disk, name))/2)
	d.Store, _ = mustOpen(t, depotConfig(disk))
	require.ErrorIs(t, d.Scrub(), state.ErrBadBlock)
	require.NoError(t, d.Close())

	d.Store, _ = mustOpen(t, depotConfig(disk))
	defer d.Close()
	require.Len(t, d.view.soundSlots(), testShards-1)
	secrets := d.erase(0)
	d.save()
	tidyFully(t, d.Store)
	d.check(d.Store)
	require.NoError(t, d.Replace([]state.Replacement{{Summary: state.Summary{Shard: 1}}}))
	tidyFully(t, d.Store)
	require.Zero(t, foundOf(slices.Concat(secrets, d.texts[1], d.texts[598]), searchable(t, disk, d.Store)))
}

func TestAPageFindsItsEventsAfterTheirFilesWereMerged(t *testing.T) {
	t.Parallel()
	var merge func()
	d := openDepot(t, errorfs.Wrap(newMemDisk(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if do := merge; do != nil && op.Kind == errorfs.OpFileReadAt {
			merge = nil
			do()
		}
		return nil
	})), 1)
	defer d.Close()
	for range d.sizes.runFanIn {
		d.scan(0, 1)
	}
	merge = func() { tidyFully(t, d.Store) }
	d.check(d.Store)
	require.Len(t, d.view.files, 1)
}

func TestPointersIntoOneRunBecomeOne(t *testing.T) {
	t.Parallel()
	d := openDepot(t, newMemDisk(), 1)
	defer d.Close()
	const checkpoints = 256
	for range checkpoints {
		d.scan(0, 1)
		tidyFully(t, d.Store)
	}
	pointers := 0
	require.NoError(t, d.eachRow(d.view.ofSlot(1), slotSpan(1), withEvents, func(r *row) error {
		return r.eachStretch(func(*stretch) error { pointers++; return nil })
	}))
	require.Less(t, pointers, checkpoints/8, fmt.Sprint(len(d.view.files), " files"))
	d.check(d.Store)
}
