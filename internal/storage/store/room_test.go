package store

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// onSmallDisk opens a store that does no tidying unasked, and has one shard with some checkpoints.
func onSmallDisk(t *testing.T, size uint64, free func() uint64) (_ *Store, compare func() error) {
	config := testConfig(newMemDisk())
	config.Usage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{TotalBytes: size, AvailBytes: free()}, nil }
	s, _ := mustOpen(t, config)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	tidyFully(t, s)
	w, model := newWriter(1), state.NewMemory()
	for range 40 {
		w.write(s, model, 0, 10)
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	}
	return s, func() error { return w.compare(s, model, 0, 0) }
}

func TestSnapshotLeavesTheDisksReserve(t *testing.T) {
	var free atomic.Uint64
	for size, reserve := range map[uint64]uint64{100 << 20: 16 << 20, 20 << 30: 1 << 30, 100 << 30: 2 << 30} {
		s, _ := onSmallDisk(t, size, free.Load)
		stream, err := export(s, 0)
		require.NoError(t, err)

		free.Store(reserve + 1)
		_, err = s.StageNewcomer(1, bytes.NewReader(stream))
		require.ErrorIs(t, err, ErrNoRoom)
		_, err = s.Stage(1, bytes.NewReader(stream))
		require.NoError(t, err, "a shard that lives here may take more")

		free.Store(residentReserve + 1)
		_, err = s.Stage(1, bytes.NewReader(stream))
		require.ErrorIs(t, err, ErrNoRoom)

		free.Store(reserve + 1<<20)
		_, err = s.StageNewcomer(1, bytes.NewReader(stream))
		require.NoError(t, err)
	}
}

func TestMergesGoOnOnADiskThatSeemsTooFull(t *testing.T) {
	s, _ := onSmallDisk(t, 100<<20, func() uint64 { return 1 })
	before := len(s.current().all())
	tidyFully(t, s)
	require.Less(t, len(s.current().all()), before)
}

func TestAMergeThatWouldFillTheDiskIsPutOff(t *testing.T) {
	var tight atomic.Bool
	looks := 0
	s, compare := onSmallDisk(t, 100<<20, func() uint64 {
		if !tight.Load() {
			return minReserve
		}
		// Each rewrite looks as it begins, and finds the room gone after its first stint.
		time.Sleep(stint)
		looks++
		return uint64(looks%2) * minReserve
	})
	sizes := *s.sizes
	sizes.glance, s.sizes = 1, &sizes
	before, oldest := len(s.current().all()), s.current().levels[topLevel][0].segments[0]

	tight.Store(true)
	tidyFully(t, s)
	require.NoError(t, s.failure.check())
	require.Contains(t, s.current().all(), oldest)
	left, err := s.strays(slices.Sorted(slices.Values(files(t, s.fs))))
	require.NoError(t, err)
	require.Empty(t, left)

	tight.Store(false)
	for _, segment := range s.current().all() {
		segment.putOffUntil = time.Time{}
	}
	tidyFully(t, s)
	require.Less(t, len(s.current().all()), before)
	require.NoError(t, compare())
}

func TestAMergeWritesNothingToADiskWithoutAFreeByte(t *testing.T) {
	s, compare := onSmallDisk(t, 100<<20, func() uint64 { return 0 })
	sizes := *s.sizes
	sizes.glance, s.sizes = 1, &sizes
	oldest := s.current().levels[topLevel][0].segments[0]
	tidyFully(t, s)
	require.Contains(t, s.current().all(), oldest)
	require.NoError(t, compare())
}
