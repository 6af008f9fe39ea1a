package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageDoesNotGrowWithTheLiveHeap(t *testing.T) {
	garbage := func(live int64) int64 { return live * int64(gcPercent(live, 600)) / 100 }
	require.EqualValues(t, 200, garbage(50), "a small node stays small")
	require.EqualValues(t, 600, garbage(200))
	require.EqualValues(t, 600, garbage(300))
	require.EqualValues(t, 900, garbage(900), "a large heap is not marked over and over")
}
