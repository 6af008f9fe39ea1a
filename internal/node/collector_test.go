package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapDoesNotGrowWithWhatIsLive(t *testing.T) {
	b := budget{usualHeap: 800}
	require.Equal(t, 250, b.heapGoal(50, 0), "a small node stays small")
	require.Equal(t, 800, b.heapGoal(200, 0))
	require.Equal(t, 800, b.heapGoal(300, 0))
	require.Equal(t, 1800, b.heapGoal(900, 0), "a large heap is not marked over and over")
}

func TestGarbageDoesNotPileUpForMinutes(t *testing.T) {
	b := budget{usualHeap: 800}
	require.Equal(t, 800, b.heapGoal(200, rareEnough-collectorPeriod))
	require.Equal(t, 300, b.heapGoal(200, rareEnough))
}
