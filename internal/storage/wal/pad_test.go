package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// countingFS sums the bytes that are written to files which are opened again.
type countingFS struct {
	vfs.FS
	written *int
}

type countingFile struct {
	vfs.File
	written *int
}

func (fs countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return countingFile{file, fs.written}, err
}

func (f countingFile) WriteAt(p []byte, offset int64) (int, error) {
	*f.written += len(p)
	return f.File.WriteAt(p, offset)
}

func TestPaddingHalvesWhatASyncWastes(t *testing.T) {
	const syncs = 500
	for pads, want := range map[bool]int{false: blockSize, true: blockSize / 2} {
		wasted, random := 0, rand.New(rand.NewPCG(1, 2))
		l, _ := mustOpen(t, Config{FS: countingFS{vfs.NewMem(), &wasted}, Dir: "log"}, 0)
		if pads {
			l.PadBatches()
		}
		for range syncs {
			record := appendRandom(l, random, blockSize+random.IntN(2*blockSize))
			require.Equal(t, record.end(), mustSync(t, l))
			require.Equal(t, record.end(), l.End(), "a sync makes no work for another")
			wasted -= len(record.data)
		}
		require.InEpsilon(t, want, wasted/syncs, 0.15)
	}
}

func TestPaddedBatchesSurviveAPowerLossAtEveryStep(t *testing.T) {
	for _, segmentSize := range []int64{4 * SectorSize, minBlockedSegment} {
		disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var records []written
		synced := 0
		check := func(op errorfs.Op) error {
			for i := 0; i <= 2 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; i++ {
				// Recovery may start at any End that was synced.
				from, skipped := uint64(0), random.IntN(synced+1)
				if skipped > 0 {
					from = records[skipped-1].end()
				}
				image := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * i, RNG: random})
				_, replayed := mustOpen(t, Config{FS: image, Dir: "log", SegmentSize: segmentSize}, from)
				require.GreaterOrEqual(t, skipped+len(replayed), synced)
				require.True(t, slices.Equal(records[skipped:][:len(replayed)], replayed))
			}
			return nil
		}
		l, _ := mustOpen(t, Config{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(check)), Dir: "log", SegmentSize: segmentSize}, 0)
		l.PadBatches()
		for range 30 {
			records = append(records, appendRandom(l, random, random.IntN(int(segmentSize)/4)))
			mustSync(t, l)
			synced++
		}
		gaps := 0
		for i, record := range records {
			part := make([]byte, len(record.data))
			require.NoError(t, l.ReadAt(part, record.position))
			require.Equal(t, record.data, string(part))
			if i > 0 && record.position > records[i-1].end()+batchHeaderSize+recordHeaderSize {
				gaps++
			}
		}
		require.Greater(t, gaps, 5)
	}
}
