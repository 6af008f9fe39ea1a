package store

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/legacy"
	"github.com/parcelwise/waybill/internal/storage/state"
)

var oldSamplePath = flag.String("old-sample", "testdata/format-4.zip", "a store of the older layout")

// An oldSample has the files of a store in the layout of 1.1.0, with tiny packs and with cuts at every stage of their life.
// For each shard it has the writes that were saved, those that were then buffered, and a snapshot with both.
type oldSample map[string][]byte

// afterOldSample is above all its seqs.
const afterOldSample = 1500

func readOldSample(t testingT) oldSample {
	archive, err := zip.OpenReader(*oldSamplePath)
	require.NoError(t, err)
	defer archive.Close()
	sample := oldSample{}
	for _, file := range archive.File {
		sample[file.Name], err = fs.ReadFile(archive, file.Name)
		require.NoError(t, err)
	}
	return sample
}

func (s oldSample) snapshot(shard uint32) []byte { return s[fmt.Sprint("snapshot-", shard)] }

func (s oldSample) apply(model *state.Memory, writes string, shard uint32) {
	model.Apply(shard, append(entry.AppendTimes(nil, entry.Times{}), s[fmt.Sprint(writes, "-", shard)]...))
}

func (s oldSample) disk(t testingT) *memDisk {
	disk := newMemDisk()
	require.NoError(t, disk.MkdirAll(testDir, 0o755))
	for path, data := range s {
		if strings.HasPrefix(path, testDir) {
			file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(bytes.Clone(data))
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
		}
	}
	require.NoError(t, errors.Join(durable.SyncOn(disk, testDir), durable.SyncOn(disk, "")))
	return disk
}

func (s oldSample) model(t testingT) *state.Memory {
	model, checkpoint := state.NewMemory(), state.Checkpoint{ReplayFrom: 7}
	for shard := range uint32(testShards) {
		s.apply(model, "writes", shard)
		checkpoint.Summaries = append(checkpoint.Summaries, state.Summary{Shard: shard, Data: []byte("old")})
	}
	require.NoError(t, model.BeginCheckpoint(checkpoint)())
	return model
}

func oldSampleReader() *writer {
	w := newWriter(1)
	w.now, w.expiring = afterOldSample, true
	return w
}

func TestAnOldStoreIsWholeAtEachStepOfItsConversion(t *testing.T) {
	t.Parallel()
	sample, w := readOldSample(t), oldSampleReader()
	disk, model := sample.disk(t), sample.model(t)
	steps := 0
	for more := true; more; steps++ {
		s, checkpoint := mustOpen(t, stepwise(testConfig(disk)))
		require.NoError(t, w.compareAll(s, checkpoint, model))
		var err error
		more, err = s.Tidy()
		require.NoError(t, errors.Join(err, s.Close()))
	}
	require.Greater(t, steps, 3)
	require.False(t, slices.ContainsFunc(files(t, disk), legacy.Owns), "the old files stay")
}

func TestOldSnapshotsAreWhole(t *testing.T) {
	t.Parallel()
	sample, w := readOldSample(t), oldSampleReader()
	for _, sizes := range []*sizes{&tinySizes, &defaultSizes} {
		config, model := testConfig(newMemDisk()), sample.model(t)
		config.sizes = sizes
		s, _ := mustOpen(t, config)
		for shard := range uint32(testShards) {
			sample.apply(model, "buffered", shard)
			require.NoError(t, model.BeginCheckpoint(state.Checkpoint{})())
			staged, err := s.Stage(shard, bytes.NewReader(sample.snapshot(shard)))
			require.NoError(t, err)
			require.NoError(t, s.Replace([]state.Replacement{{Summary: state.Summary{Shard: shard}, Data: staged}}))
			require.NoError(t, w.compare(s, model, shard, 0))
		}
		tidyFully(t, s)
		strays, err := s.strays(slices.Sorted(slices.Values(files(t, s.fs))))
		require.Empty(t, strays)
		require.NoError(t, errors.Join(err, s.Close()))
	}
}

func TestDamageToAnOldStoreIsNeverConverted(t *testing.T) {
	t.Parallel()
	sample, w := readOldSample(t), oldSampleReader()
	model, partly := sample.model(t), 0
	convert := func(disk vfs.FS) (lost []uint32, _ error) {
		s, checkpoint, err := Open(stepwise(testConfig(disk)))
		if err != nil {
			return nil, err
		}
		defer s.Close()
		for more := true; more; {
			if more, err = s.Tidy(); err != nil {
				return nil, err
			}
		}
		for i, summary := range checkpoint.Summaries {
			if summary.Lost {
				lost, checkpoint.Summaries[i].Lost = append(lost, summary.Shard), false
			}
		}
		return lost, w.compareAll(s, checkpoint, model, lost...)
	}
	for _, name := range slices.Sorted(slices.Values(files(t, sample.disk(t)))) {
		size := len(sample[testDir+"/"+name])
		for i := 0; i < min(size, 4); i += thinning {
			// A small table is mostly its index and properties, which lie after its keys.
			disk, bit := sample.disk(t), w.random.IntN(8*min(size, 100<<(2*i)))
			flipBit(t, disk, name, bit)
			lost, err := convert(disk)
			for starts := 0; errors.Is(err, state.ErrBadBlock) && starts < testShards; starts++ {
				lost, err = convert(disk)
			}
			if err != nil {
				require.ErrorIs(t, err, state.ErrDamaged, "%s, bit %d", name, bit)
			} else if len(lost) > 0 {
				require.Contains(t, files(t, disk), name, "it may be the best copy")
				partly += testShards - len(lost)
			}
		}
	}
	require.Positive(t, partly, "a bad block always cost all shards")
}

func TestAConversionThatCannotFinishLeavesTheRoomToClients(t *testing.T) {
	t.Parallel()
	sample, free := readOldSample(t), uint64(minReserve+1000)
	config := stepwise(testConfig(sample.disk(t)))
	config.Usage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{TotalBytes: 100 << 20, AvailBytes: free}, nil }
	s, checkpoint := mustOpen(t, config)
	defer s.Close()
	old := s.view.old
	tidyFully(t, s)
	require.Same(t, old, s.view.old)
	require.False(t, s.Checked())
	require.NoError(t, oldSampleReader().compareAll(s, checkpoint, sample.model(t)))

	free, old.putOffUntil = 2*minReserve, time.Time{}
	tidyFully(t, s)
	require.Nil(t, s.view.old)
}
