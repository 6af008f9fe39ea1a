package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/directory"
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
