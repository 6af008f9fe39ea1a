package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Segments smaller than a block, and segments with batches of many blocks.
var segmentSizes = []int64{200, minBlockedSegment}

// history is what a user of the log knows.
type history struct {
	records []written // from position from on
	from    uint64
	synced  uint64
}

// work opens the log, checks it against the history, and uses it until the
// steps are done or something fails.
func (h *history) work(t *testing.T, c Config, random *rand.Rand, steps int) (err error) {
	l, replayed, err := reopen(c, h.from)
	if err != nil {
		require.NotErrorIs(t, err, ErrDamaged)
		return err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	h.recovered(t, l, replayed)

	for range steps {
		for range 1 + random.IntN(3) {
			// With few sizes, stale batches often lie just where one could be.
			size := int(c.SegmentSize) / 8 * random.IntN(3)
			h.records = append(h.records, appendRandom(l, random, size))
		}
		synced, err := l.Sync()
		if err != nil {
			_, again := l.Sync()
			require.Error(t, again, "a failed log must stay failed")
			return err
		}
		h.synced = synced
		if random.IntN(4) == 0 {
			last := random.IntN(len(h.records))
			h.from, h.records = h.records[last].end(), h.records[last+1:]
			if err := l.DropBefore(h.from); err != nil {
				require.ErrorIs(t, err, errorfs.ErrInjected) // the log goes on
			}
		}
	}
	return nil
}

// recovered requires a prefix of what was appended, with all that was synced.
func (h *history) recovered(t *testing.T, l *Log, replayed []written) {
	require.LessOrEqual(t, len(replayed), len(h.records))
	require.True(t, slices.Equal(h.records[:len(replayed)], replayed), "the replayed records differ")
	end := h.from
	if len(replayed) > 0 {
		end = replayed[len(replayed)-1].end()
	}
	require.Equal(t, end, l.End())
	require.GreaterOrEqual(t, end, h.synced)
	h.records, h.synced = replayed, end
}

// crashing cuts the power on copies of the disk before every operation, and
// goes on from each copy. With depth above 1, those runs crash at every step too.
func crashing(t *testing.T, disk *vfs.MemFS, h *history, segmentSize int64, random *rand.Rand, depth int) vfs.FS {
	if depth == 0 {
		return disk
	}
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		for _, percent := range []int{0, 50, 100} {
			copied := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			after := &history{slices.Clone(h.records), h.from, h.synced}
			c := Config{FS: crashing(t, copied, after, segmentSize, random, depth-1), Dir: "node/log", SegmentSize: segmentSize}
			require.NoError(t, after.work(t, c, random, 2))
			c.FS = copied
			require.NoError(t, after.work(t, c, random, 0))
		}
		return nil
	}))
}

func TestPowerLossAtEveryStep(t *testing.T) {
	for _, run := range []struct {
		segmentSize  int64
		steps, depth int
	}{{200, 60, 1}, {minBlockedSegment, 16, 1}, {200, 5, 2}} {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			disk, h := vfs.NewCrashableMem(), &history{}
			c := Config{FS: crashing(t, disk, h, run.segmentSize, random, run.depth), Dir: "node/log", SegmentSize: run.segmentSize}
			for range 2 {
				require.NoError(t, h.work(t, c, random, run.steps))
			}
		})
	}
}

// A process that fails leaves its unsynced bytes in the page cache. Whatever
// the next one recovers from them must then survive a loss of power.
func TestErrorAtEveryStep(t *testing.T) {
	for _, segmentSize := range segmentSizes {
		for failing, reached := 0, true; reached; failing++ {
			disk, h, count := vfs.NewCrashableMem(), &history{}, 0
			files := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if count++; count-1 == failing {
					return errorfs.ErrInjected
				}
				return nil
			}))
			random := rand.New(rand.NewPCG(3, 4))
			c := Config{FS: files, Dir: "log", SegmentSize: segmentSize}
			for range 2 {
				if err := h.work(t, c, random, 8); err != nil {
					require.ErrorIs(t, err, errorfs.ErrInjected)
					break
				}
			}
			reached = count > failing

			c.FS = disk
			require.NoError(t, h.work(t, c, random, 0))
			c.FS = disk.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, h.work(t, c, random, 2))
		}
	}
}

// Every subset of a torn batch's blocks, in the middle of a segment and at its
// start. A batch of the same shape then takes its place, and is torn the other
// way, so that the two together would make a whole.
func TestTornBatchesNeverJoin(t *testing.T) {
	for _, before := range []int{0, 1} {
		for survivors := range allBlocks {
			tearTwice(t, before, survivors, [2]byte{7, 7})
			tearTwice(t, before, survivors, [2]byte{7, 8})
		}
	}
}

const allBlocks = 0b1111

func tearTwice(t *testing.T, before, survivors int, fill [2]byte) {
	c := Config{FS: vfs.NewMem(), Dir: "log", SegmentSize: minBlockedSegment}
	l, want := mustOpen(t, c, 0)
	for range before {
		want = append(want, written{l.Append([]byte("safe")), "safe"})
	}
	end := mustSync(t, l)
	for i, kept := range []int{survivors, allBlocks &^ max(survivors, 1)} {
		old := readFiles(t, c)
		record := slices.Repeat(fill[i:i+1], 3*blockSize+1000)
		position := l.Append(record)
		synced := mustSync(t, l)
		require.NoError(t, l.Close())
		if !tear(t, c, old, kept) {
			// The lost blocks already held the very bytes that were written.
			require.True(t, i == 1 && fill[0] == fill[1] && kept&1 == 1)
			want, end = append(want, written{position, string(record)}), synced
		}

		var replayed []written
		l, replayed = mustOpen(t, c, 0)
		require.True(t, slices.Equal(want, replayed), "blocks %04b, then write %d", survivors, i)
		require.Equal(t, end, l.End())
	}
}

// tear puts back the old content of every block whose bit in kept is clear,
// and reports whether that changed a byte.
func tear(t *testing.T, c Config, old map[string][]byte, kept int) (changed bool) {
	for name, whole := range readFiles(t, c) {
		data, before := slices.Clone(whole), append(old[name], make([]byte, len(whole))...)
		for block := range len(data) / blockSize {
			if kept>>block&1 == 0 {
				copy(data[block*blockSize:][:blockSize], before[block*blockSize:])
			}
		}
		changed = changed || !slices.Equal(whole, data)
		writeFile(t, c, name, data)
	}
	return changed
}

// A process may die after it has named a spare and before that name is durable.
// The next one must not write to a file that a loss of power would take away.
func TestOpenMakesNamesDurable(t *testing.T) {
	disk, h, renamed := vfs.NewCrashableMem(), &history{}, false
	dying := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if renamed {
			return errorfs.ErrInjected
		}
		renamed = op.Kind == errorfs.OpRename
		return nil
	}))
	random := rand.New(rand.NewPCG(7, 8))
	c := Config{FS: dying, Dir: "log", SegmentSize: 200}
	require.ErrorIs(t, h.work(t, c, random, 0), errorfs.ErrInjected)

	c.FS = disk
	l, _ := mustOpen(t, c, 0)
	h.records = append(h.records, appendRandom(l, random, 10))
	h.synced = mustSync(t, l)
	c.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, h.work(t, c, random, 0))
}

// A loss of power leaves any subset of a write's sectors, over blank or stale ones.
// That must never pass for damage, which would cost the node its vote while a peer is down.
func TestTornSectorsRaiseNoDoubt(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for _, segmentSize := range []int64{200, 4000, minBlockedSegment} {
		c, h := Config{FS: vfs.NewMem(), Dir: "log", SegmentSize: segmentSize}, &history{}
		for range 150 {
			require.NoError(t, h.work(t, c, random, random.IntN(6)))
			l, replayed := mustOpen(t, c, h.from)
			h.recovered(t, l, replayed)
			for range random.IntN(2) {
				h.records = append(h.records, appendRandom(l, random, random.IntN(700)))
				h.synced = mustSync(t, l)
			}
			old := readFiles(t, c)
			h.records = append(h.records, appendRandom(l, random, random.IntN(3000)))
			mustSync(t, l)
			require.NoError(t, l.Close())

			for name, data := range readFiles(t, c) {
				before := append(old[name], make([]byte, len(data))...)
				for at := 0; at < len(data) && old[name] != nil; at += SectorSize {
					if random.IntN(3) == 0 {
						copy(data[at:at+SectorSize], before[at:])
					}
				}
				writeFile(t, c, name, data)
			}
		}
	}
}
