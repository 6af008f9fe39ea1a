package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/table"
)

func TestTheMemoryThatANodeAsksForHoldsItsFilters(t *testing.T) {
	limit := splitMemory(MinMemory).filters
	require.Zero(t, memoryWanted(table.Memory{Needed: limit, Limit: limit}))
	for _, needed := range []int64{limit + 1, 300 << 20, 3 << 30} {
		wanted := int64(memoryWanted(table.Memory{Needed: needed, Limit: limit}))
		b := splitMemory(wanted)
		require.Greater(t, b.filters, needed)
		require.GreaterOrEqual(t, b.heap-needed, b.usualHeap, "the heap keeps its usual size")
		require.Less(t, wanted, 4*needed+2*MinMemory)
	}
}
