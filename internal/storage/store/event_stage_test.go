package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const refilledParcels, refilledAges = 1200, 4

// ageOf says in which of some months a parcel was scanned. Keys are random, so each shard and each pack has all ages.
func ageOf(parcel int) int { return parcel % refilledAges }

// agedDepot has three events of each parcel, which expires 120 days after them.
func agedDepot(t *testing.T) *depot {
	d := openDepot(t, newMemDisk(), refilledParcels)
	t.Cleanup(func() { _ = d.Close() })
	for position := uint64(1); position <= 3; position++ {
		for parcel := range refilledParcels {
			later, text := uint64(ageOf(parcel))*30*86400e6+position<<20+uint64(parcel), rand.Text()+rand.Text()
			d.texts[parcel] = append(d.texts[parcel], text)
			d.write(parcel, entry.Write{Seq: sampleTime + later, Head: scanHead("sorted", position, sampleDeadline+later),
				Events: []entry.Event{{Field: []byte("history"), Position: position, Text: []byte(text)}}})
		}
		d.save()
	}
	return d
}

// emptyTwin returns a store without the parcels, for which their snapshots are large.
func (d *depot) emptyTwin(disk vfs.FS, formats cluster.Formats) *depot {
	config := depotConfig(disk)
	config.Formats = func() cluster.Formats { return formats }
	config.sizes.stagePiece, config.sizes.frame = 1<<10, 1<<10
	twin := &depot{t: d.t, keys: d.keys, texts: slices.Clone(d.texts)}
	twin.Store, _ = mustOpen(d.t, config)
	d.t.Cleanup(func() { _ = twin.Close() })
	return twin
}

func (d *depot) stageFrom(source *depot, shard uint32) state.Staged {
	stream, err := export(source, shard)
	require.NoError(d.t, err)
	staged, err := d.Stage(shard, bytes.NewReader(stream))
	require.NoError(d.t, err)
	return staged
}

func (d *depot) install(shard uint32, staged state.Staged) {
	require.NoError(d.t, d.Replace([]state.Replacement{{Summary: state.Summary{Shard: shard}, Data: staged}}))
}

func (d *depot) refillFrom(source *depot) {
	for shard := range uint32(testShards) {
		d.install(shard, d.stageFrom(source, shard))
	}
}

func TestARefilledStoreKeepsTheAgesApart(t *testing.T) {
	t.Parallel()
	source, disk := agedDepot(t), newMemDisk()
	d := source.emptyTwin(disk, format9)
	d.refillFrom(source)
	tidyFully(t, d.Store)
	d.check(d.Store)
	runs := d.view.files.runs()
	require.Len(t, runs, refilledAges)
	inFiles := 0
	for _, file := range d.view.files {
		inFiles += file.items
	}
	require.Greater(t, inFiles, 3*refilledParcels*9/10)
	require.Zero(t, d.pieces.held.Load())

	var secrets []string
	for parcel := 0; parcel < refilledParcels; parcel += refilledAges {
		secrets = append(secrets, d.erase(parcel)...)
	}
	d.save()
	require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
	tidyFully(t, d.Store)
	require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
	require.Len(t, d.view.files.runs(), refilledAges-1)
	require.Subset(t, slices.Concat(runs...), d.view.files, "the other ages are not copied")

	// Its own checkpoints are merged with each other only, and it can be a source itself.
	for range 2 * d.sizes.runFanIn {
		d.scan(1, 4)
		tidyFully(t, d.Store)
	}
	_, staged := d.view.files.splitOffStaged()
	require.Len(t, staged, testShards*(refilledAges-1))
	require.NotZero(t, d.Tidied().Runs)
	next := d.emptyTwin(newMemDisk(), format9)
	next.refillFrom(d)
	d.check(next.Store)
}

func TestARefillInFormat8MakesNoEventFiles(t *testing.T) {
	t.Parallel()
	source := agedDepot(t)
	d := source.emptyTwin(newMemDisk(), cluster.Formats{})
	d.refillFrom(source)
	require.Empty(t, d.view.files)
	require.False(t, d.inFormat9.Load())
	d.check(d.Store)
}

// No checkpoint follows the erasures, which come with the snapshot's last writes and with the entries after those.
func TestWhatASnapshotErasesItselfLeavesItsEventFiles(t *testing.T) {
	t.Parallel()
	source, disk := agedDepot(t), newMemDisk()
	secrets := source.erase(900)
	d := source.emptyTwin(disk, format9)
	staged := d.stageFrom(source, 0)
	require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
	files := d.view.files
	tidyFully(t, d.Store)
	require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
	require.Len(t, without(files, d.view.files), 1, "the events of a shard that is not installed yet are no garbage")

	secrets, logged := d.texts[903], [][]byte{entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: []byte(d.keys[903])})}
	require.NoError(t, d.Extend(staged, func() (next []byte, _ error) {
		if len(logged) == 0 {
			return nil, io.EOF
		}
		next, logged = logged[0], nil
		return next, nil
	}))
	d.install(0, staged)
	tidyFully(t, d.Store)
	require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
}

func TestASnapshotThatIsNeverInstalledLeavesNoEventFile(t *testing.T) {
	t.Parallel()
	source, disk := agedDepot(t), newMemDisk()
	var images []*memDisk
	var crashing atomic.Bool
	random := newWriter(1).random
	d := source.emptyTwin(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if crashing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(images) % 3), RNG: random}))
		}
		return nil
	})), format9)
	stream, err := export(source, 0)
	require.NoError(t, err)
	_, err = d.Stage(0, bytes.NewReader(stream[:len(stream)-100]))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Zero(t, d.pieces.held.Load())

	crashing.Store(true)
	staged, secrets := d.stageFrom(source, 0), source.texts[900]
	require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, d.Store)))
	staged.Discard()
	tidyFully(t, d.Store)
	crashing.Store(false)
	for i, image := range append(images, disk.CrashClone(vfs.CrashCloneCfg{})) {
		s, _ := mustOpen(t, depotConfig(image))
		tidyFully(t, s)
		require.Empty(t, s.view.all(), "crash %d", i)
		require.Zero(t, foundOf(secrets, searchable(t, image, s)), "crash %d", i)
		require.NoError(t, errors.Join(s.Scrub(), s.Close()))
	}
}

func TestSnapshotsShareABoundOnTheirOpenFiles(t *testing.T) {
	t.Parallel()
	source := agedDepot(t)
	d := source.emptyTwin(newMemDisk(), format9)
	for d.pieces.reserveRun() {
	}
	d.pieces.releaseRun()
	d.refillFrom(source)
	require.Len(t, d.view.files, testShards)
	d.check(d.Store)
}
