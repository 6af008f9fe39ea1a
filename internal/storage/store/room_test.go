package store

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// onSmallDisk opens a store that does no tidying unasked, and has one shard with some checkpoints.
func onSmallDisk(t *testing.T, free func() uint64) *Store {
	config := testConfig(newMemDisk())
	config.Usage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: free()}, nil }
	s, _ := mustOpen(t, config)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	tidyFully(t, s)
	w, model := newWriter(1), state.NewMemory()
	for range 40 {
		w.write(s, model, 0, 10)
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	}
	return s
}

func TestSnapshotLeavesTheDisksReserve(t *testing.T) {
	var free atomic.Uint64
	s := onSmallDisk(t, free.Load)
	stream, err := export(s, 0)
	require.NoError(t, err)

	free.Store(minReserve)
	_, err = s.StageNewcomer(1, bytes.NewReader(stream))
	require.ErrorIs(t, err, ErrNoRoom)
	_, err = s.Stage(1, bytes.NewReader(stream))
	require.NoError(t, err, "a shard that lives here may take more")

	free.Store(residentReserve + 1)
	_, err = s.Stage(1, bytes.NewReader(stream))
	require.ErrorIs(t, err, ErrNoRoom)

	free.Store(2 * maxReserve)
	_, err = s.StageNewcomer(1, bytes.NewReader(stream))
	require.NoError(t, err)
}

func TestMergesGoOnOnADiskThatSeemsTooFull(t *testing.T) {
	s := onSmallDisk(t, func() uint64 { return 1 })
	before := len(s.current().heads)
	tidyFully(t, s)
	require.Less(t, len(s.current().heads), before)
}
