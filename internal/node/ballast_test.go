package node

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/directory"
	"github.com/parcelwise/waybill/internal/storage/rundir"
)

func TestASparseCopyOfTheBallastHoldsNoRoom(t *testing.T) {
	b := &ballast{root: t.TempDir()}
	path := directory.Ballast(b.root)
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, os.Truncate(path, 2*maxBallast))
	require.Less(t, b.held(), uint64(ballastStep))
	require.NoError(t, b.fill())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.LessOrEqual(t, info.Size(), int64(maxBallast))
	require.Positive(t, info.Size())
}

func TestANodeWhoseDiskFillsSoonAfterItsStartTriesAnother(t *testing.T) {
	n := &Node{ballast: &ballast{root: t.TempDir()}, directory: openDirectory(t, newDisk(vfs.NewMem(), "root"))}
	n.clocks.start(rundir.RawClock)
	n.running.Store(true)
	require.ErrorIs(t, n.makeRoom(t.Context(), syscall.ENOSPC), ErrStarved, "it has never had room")
	require.NoError(t, n.ballast.fill())
	require.Equal(t, syscall.ENOSPC, n.makeRoom(t.Context(), syscall.ENOSPC))
	n.running.Store(false)
	require.ErrorIs(t, n.makeRoom(t.Context(), syscall.ENOSPC), ErrStarved, "the start itself has failed")
}
