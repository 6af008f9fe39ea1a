package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const manyShards = 200

// crowdedDisk returns a closed store of many shards in tables of many blocks, and its model.
func crowdedDisk(t *testing.T, w *writer) (*memDisk, *state.Memory) {
	disk, model := newMemDisk(), state.NewMemory()
	s, _ := mustOpen(t, quietConfig(disk))
	var checkpoint state.Checkpoint
	for shard := range uint32(manyShards) {
		w.write(s, model, shard, 12)
		checkpoint.Summaries = append(checkpoint.Summaries, state.Summary{Shard: shard, Data: fmt.Append(nil, shard)})
	}
	require.NoError(t, s.BeginCheckpoint(checkpoint)())
	require.NoError(t, s.Close())
	return disk, model
}

// quietConfig has ordinary packs, and no background work.
func quietConfig(disk vfs.FS) Config {
	config := testConfig(disk)
	config.Simulation = &Simulation{Pack: defaultSizes.pack * 256, FanIn: fanIn, Interleave: func() error { return nil }}
	return config
}

// tableOf returns the name of the first table of a kind.
func tableOf(t *testing.T, s *Store, kind byte) string {
	levels, err := s.db.SSTables()
	require.NoError(t, err)
	for _, table := range slices.Concat(levels...) {
		if table.Smallest.UserKey[0] == kind {
			return tableName(&table)
		}
	}
	require.FailNow(t, "no such table")
	return ""
}

// requireFewLost opens a store that has met a bad block. All other shards must be whole, and a snapshot must mend the rest.
func requireFewLost(t *testing.T, w *writer, disk vfs.FS, model *state.Memory) {
	var s *Store
	var lost []state.Summary
	// The second start must know what the first found.
	for range 2 {
		if s != nil {
			require.NoError(t, s.Close())
		}
		var checkpoint state.Checkpoint
		s, checkpoint = mustOpen(t, quietConfig(disk))
		require.Len(t, checkpoint.Summaries, manyShards)
		lost = slices.DeleteFunc(checkpoint.Summaries, func(summary state.Summary) bool { return !summary.Lost })
		require.NotEmpty(t, lost)
		require.Less(t, len(lost), manyShards/4)
		require.NoError(t, s.Scrub())
	}
	for shard := range uint32(manyShards) {
		if slices.ContainsFunc(lost, func(summary state.Summary) bool { return summary.Shard == shard }) {
			_, err := s.Head(shard, "a")
			require.ErrorIs(t, err, state.ErrDamaged)
		} else if shard+3 > lost[0].Shard && shard < lost[len(lost)-1].Shard+3 || shard%20 == 0 {
			require.NoError(t, w.compare(s, model, shard, 0))
		}
	}
	suspects, _ := s.suspects()
	require.Len(t, suspects, 1, "the old table stays while it may be the best copy")

	for _, summary := range lost {
		require.NoError(t, s.Replace([]state.Replacement{{Summary: summary}}))
	}
	suspects, _ = s.suspects()
	require.Empty(t, suspects, "a node may not start again for months")
	require.NoError(t, s.Close())
	s, checkpoint := mustOpen(t, quietConfig(disk))
	defer s.Close()
	require.False(t, slices.ContainsFunc(checkpoint.Summaries, func(summary state.Summary) bool { return summary.Lost }))
	suspects, _ = s.suspects()
	require.Empty(t, suspects)
}

func readAll(s *Store) (err error) {
	for shard := uint32(0); shard < manyShards && err == nil; shard++ {
		_, err = export(s, shard)
	}
	return err
}

func TestBadBlockCostsOnlyItsShards(t *testing.T) {
	t.Parallel()
	w := newWriter(8)
	original, model := crowdedDisk(t, w)
	for _, kind := range segmentKinds {
		for _, meet := range []func(*Store) error{(*Store).Scrub, readAll} {
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			s, _ := mustOpen(t, quietConfig(disk))
			name := tableOf(t, s, kind)
			require.NoError(t, s.Close())
			flipBit(t, disk, name, 8*len(readFile(t, disk, name))/3)

			s, _ = mustOpen(t, quietConfig(disk))
			err := meet(s)
			require.ErrorIs(t, err, state.ErrBadBlock)
			require.NotErrorIs(t, err, state.ErrDamaged)
			require.NoError(t, s.Close())
			requireFewLost(t, w, disk, model)
		}
	}
}

// A real disk more often refuses to return a sector than returns wrong bytes.
func TestUnreadableSectorCostsOnlyItsShards(t *testing.T) {
	t.Parallel()
	w := newWriter(9)
	disk, model := crowdedDisk(t, w)
	s, _ := mustOpen(t, quietConfig(disk))
	name := tableOf(t, s, kindTexts)
	require.NoError(t, s.Close())
	size := int64(len(readFile(t, disk, name)))
	for _, meet := range []func(*Store) error{(*Store).Scrub, readAll} {
		failing := errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, name) && size/3 < op.Offset && op.Offset < size/3+size/20 {
				return durable.ErrBadSector
			}
			return nil
		}))

		s, _ = mustOpen(t, quietConfig(failing))
		require.ErrorIs(t, meet(s), state.ErrBadBlock)
		require.NoError(t, s.Close())
		requireFewLost(t, w, failing, model)
	}
}

// No file may leave a store that fails in the same way at every start, and never says that it is damaged.
func TestUnreadableFileIsHarmlessOrDamage(t *testing.T) {
	t.Parallel()
	w := newWriter(12)
	original, model := filledDisk(t, w, 2)
	for _, name := range files(t, original) {
		size := int64(len(readFile(t, original, name)))
		for _, bad := range [][2]int64{{0, 1}, {size / 2, size}} {
			disk := errorfs.Wrap(original.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
				hit := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt && bad[0] <= op.Offset && op.Offset < bad[1]
				if hit && strings.HasSuffix(op.Path, name) {
					return durable.ErrBadSector
				}
				return nil
			}))
			requireRightOrDamaged(t, w, disk, model, fmt.Sprint(name, bad))
		}
	}
}

func TestSpaceComesBackWhenAQuarterOfTheShardsLeave(t *testing.T) {
	t.Parallel()
	w := newWriter(10)
	disk, model := crowdedDisk(t, w)
	s, _ := mustOpen(t, quietConfig(disk))
	defer s.Close()
	size := func() uint64 { return totalSize(slices.Concat(s.view.heads, s.view.records, s.view.texts)) }
	before := size()
	var leaving []state.Replacement
	for _, shard := range w.random.Perm(manyShards)[:manyShards/4] {
		leaving = append(leaving, state.Replacement{Summary: state.Summary{Shard: uint32(shard)}})
	}
	require.NoError(t, s.Replace(leaving))
	require.NoError(t, model.Replace(leaving))
	tidyFully(t, s)
	require.Less(t, size(), before*4/5)
	for shard := range uint32(10) {
		require.NoError(t, w.compare(s, model, shard, 0))
	}
}

// The notes are then followed directly by the bad block.
func TestBadBlockInAStoreWithoutShards(t *testing.T) {
	disk := newMemDisk()
	s, _ := mustOpen(t, quietConfig(disk))
	_, err := s.Stage(0, bytes.NewReader(sampleSnapshot(t)))
	require.NoError(t, err)
	name := tableOf(t, s, kindHeads)
	require.NoError(t, s.Close())
	flipBit(t, disk, name, 80)

	_, _, err = Open(quietConfig(disk))
	require.ErrorIs(t, err, state.ErrBadBlock)
	s, _ = mustOpen(t, quietConfig(disk))
	require.NoError(t, s.Close())
}

// Pebble reads its tables in the background as soon as it is open, and may name a suspect while the store starts.
func TestSuspectFoundDuringAStartIsKept(t *testing.T) {
	t.Parallel()
	original, _ := filledDisk(t, newWriter(11), 1)
	s, _ := mustOpen(t, quietConfig(original))
	name := tableOf(t, s, kindTexts)
	require.NoError(t, s.Close())

	disk := original.CrashClone(vfs.CrashCloneCfg{})
	suspect := disk.PathJoin(testDir, suspectPrefix+name)
	s, _ = mustOpen(t, quietConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// With no suspects, the first read of a table comes after the salvage.
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			_ = disk.Link(disk.PathJoin(testDir, name), suspect)
		}
		return nil
	}))))
	defer s.Close()
	_, err := disk.Stat(suspect)
	require.NoError(t, err)
}
