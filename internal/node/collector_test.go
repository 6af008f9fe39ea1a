package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapDoesNotGrowWithWhatIsLive(t *testing.T) {
	b := budget{usualHeap: 800}
	require.Equal(t, 250, b.heapGoal(25), "a small node stays small")
	require.Equal(t, 800, b.heapGoal(100))
	require.Equal(t, 800, b.heapGoal(300))
	require.Equal(t, 1800, b.heapGoal(900), "a large heap is not marked over and over")
}

func TestGarbageDoesNotPileUpForMinutes(t *testing.T) {
	require.False(t, isOverdue(700, 200, rareEnough-collectorPeriod))
	require.True(t, isOverdue(700, 200, rareEnough))
	require.False(t, isOverdue(250, 200, 10*rareEnough), "an idle node has nothing to collect")
}
