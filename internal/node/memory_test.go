package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatPilesUpBeforeASlowDiskFitsInTheHeap(t *testing.T) {
	for total := int64(MinMemory); total <= 64<<30; total += total / 4 {
		b := splitMemory(total)
		require.Less(t, 3*b.unsynced+2*3*b.checkpoint, b.heap, "of %d MiB", total>>20)
	}
}
