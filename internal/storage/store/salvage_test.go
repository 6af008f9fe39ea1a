package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

const manyShards = 200

// crowdedDisk returns a closed store of many shards in tables of many blocks, and its model.
func crowdedDisk(t *testing.T, w *writer) (*memDisk, *state.Memory) {
	disk, model := newMemDisk(), state.NewMemory()
	s, _ := mustOpen(t, quietConfig(disk))
	checkpoint := state.Checkpoint{Formats: formatsOf(t)}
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
	config.sizes = new(defaultSizes)
	return stepwise(config)
}

const headsTable, eventsTable, recordsTable, kindsOfTable = 0, 1, 2, 3

// tableOf returns the name of a table in a store of one checkpoint.
func tableOf(s *Store, kind int) string {
	all := s.current().all()
	events := all[0].events
	if all[0].carries {
		events = all[2].main // Its heads carry the pointers, and this is the event file.
	}
	return table.Name([]*table.Table{all[0].main, events, all[1].main}[kind].Number)
}

func suspectsOn(t *testing.T, disk vfs.FS) []string {
	return slices.DeleteFunc(files(t, disk), func(name string) bool { return !strings.HasPrefix(name, suspectPrefix) })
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
	require.Len(t, suspectsOn(t, disk), 1, "the old table stays while it may be the best copy")

	for _, summary := range lost {
		require.NoError(t, s.Replace([]state.Replacement{{Summary: summary}}))
	}
	require.Empty(t, suspectsOn(t, disk), "a node may not start again for months")
	require.NoError(t, s.Close())
	s, checkpoint := mustOpen(t, quietConfig(disk))
	defer s.Close()
	require.False(t, slices.ContainsFunc(checkpoint.Summaries, func(summary state.Summary) bool { return summary.Lost }))
	require.Empty(t, suspectsOn(t, disk))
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
	for kind := range kindsOfTable {
		for _, meet := range []func(*Store) error{(*Store).Scrub, readAll} {
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			s, _ := mustOpen(t, quietConfig(disk))
			name := tableOf(s, kind)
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

// badSectors fails every read that touches a range of one file.
type badSectors struct {
	vfs.FS
	name     string
	from, to int64
}

type fileWithBadSectors struct {
	vfs.File
	from, to int64
}

func (d badSectors) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, d.name) {
		file = fileWithBadSectors{file, d.from, d.to}
	}
	return file, err
}

func (f fileWithBadSectors) ReadAt(p []byte, offset int64) (int, error) {
	if offset < f.to && f.from < offset+int64(len(p)) {
		return 0, durable.ErrBadSector
	}
	return f.File.ReadAt(p, offset)
}

// A real disk more often refuses to return a sector than returns wrong bytes.
func TestUnreadableSectorCostsOnlyItsShards(t *testing.T) {
	t.Parallel()
	w := newWriter(9)
	disk, model := crowdedDisk(t, w)
	s, _ := mustOpen(t, quietConfig(disk))
	name := tableOf(s, eventsTable)
	require.NoError(t, s.Close())
	size := int64(len(readFile(t, disk, name)))
	for _, meet := range []func(*Store) error{(*Store).Scrub, readAll} {
		failing := badSectors{disk.CrashClone(vfs.CrashCloneCfg{}), name, size / 3, size/3 + size/20}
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
	size := func() uint64 { return uint64(totalWeight(s.view.all())) }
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

func TestBadBlockInAVacatedSlotIsHarmless(t *testing.T) {
	disk := newMemDisk()
	s, _ := mustOpen(t, quietConfig(disk))
	require.NoError(t, newWriter(1).fill(s, state.NewMemory(), 5))
	name := tableOf(s, headsTable)
	for shard := range uint32(testShards) {
		require.NoError(t, s.Replace([]state.Replacement{{Summary: state.Summary{Shard: shard}}}))
	}
	require.NoError(t, s.Close())
	flipBit(t, disk, name, 80)

	s, _ = mustOpen(t, quietConfig(disk))
	require.NoError(t, s.Scrub())
	tidyFully(t, s)
	require.NoError(t, s.Close())
	require.NotContains(t, files(t, disk), name)
}

func TestMergesGoOnAroundALostShard(t *testing.T) {
	t.Parallel()
	w := newWriter(11)
	original, model := crowdedDisk(t, w)
	for kind := range kindsOfTable {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		s, _ := mustOpen(t, quietConfig(disk))
		name := tableOf(s, kind)
		flipBit(t, disk, name, 8*len(readFile(t, disk, name))/3)
		require.ErrorIs(t, s.Scrub(), state.ErrBadBlock)
		require.NoError(t, s.Close())

		s, checkpoint := mustOpen(t, quietConfig(disk))
		for _, in := range s.view.all() {
			if in.vacated = 1; in.isEventFile() {
				in.dead, in.taintedAt = 1, 1
			}
		}
		tidyFully(t, s)
		require.NotContains(t, files(t, disk), name)
		require.Equal(t, []string{suspectPrefix + name}, suspectsOn(t, disk))
		for i := 0; i < manyShards; i += thinning {
			if summary := checkpoint.Summaries[i]; !summary.Lost {
				require.NoError(t, w.compare(s, model, summary.Shard, 0))
			}
		}
		require.NoError(t, s.Close())
	}
}

// A backup or an export may outlast its shard's stay on the node.
func TestSnapshotOfAShardThatHasLeftPassesNoBadBlock(t *testing.T) {
	t.Parallel()
	for kind := range kindsOfTable {
		disk := newMemDisk()
		s, _ := mustOpen(t, quietConfig(disk))
		newWriter(15).write(s, state.NewMemory(), 0, 10)
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		name := tableOf(s, kind)
		require.NoError(t, s.Close())
		flipBit(t, disk, name, 80)

		s, _ = mustOpen(t, quietConfig(disk))
		pinned := s.Export(0)
		require.NoError(t, s.Replace([]state.Replacement{{Summary: state.Summary{Shard: 0}}}))
		_, err := pinned.WriteTo(io.Discard)
		require.ErrorIs(t, err, state.ErrBadBlock, name)
		require.NoError(t, errors.Join(pinned.Close(), s.Close()))
	}
}

// interrupted is a collector that calls meanwhile before it takes each head.
type interrupted struct {
	firstHeads
	meanwhile func()
}

func (c *interrupted) Take(shard uint32, key, head []byte) {
	c.meanwhile()
	c.firstHeads.Take(shard, key, head)
}

func TestListOfAShardThatLeavesMeanwhilePassesNoBadBlock(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	s, _ := mustOpen(t, quietConfig(disk))
	for i := range 5000 {
		s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: fmt.Appendf(nil, "key-%04d", i), Head: fmt.Appendf(nil, "%0100d", i)}))
	}
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	name := table.Name(s.current().all()[0].main.Number)
	require.NoError(t, s.Close())
	flipBit(t, disk, name, 8*len(readFile(t, disk, name))/2)

	s, _ = mustOpen(t, quietConfig(disk))
	listed := &interrupted{firstHeads{through: "z"}, sync.OnceFunc(func() {
		require.NoError(t, s.Replace([]state.Replacement{{Summary: state.Summary{Shard: 0}}}))
	})}
	err := s.List([]uint32{0}, "", listed, func() {})
	require.ErrorIs(t, err, state.ErrBadBlock, "%d were listed", len(listed.heads))
	require.NoError(t, s.Close())
}
