package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapDoesNotGrowWithWhatIsLive(t *testing.T) {
	b := budget{usualHeap: 800}
	require.Equal(t, 250, b.heapGoal(50), "a small node stays small")
	require.Equal(t, 800, b.heapGoal(200))
	require.Equal(t, 800, b.heapGoal(300))
	require.Equal(t, 1800, b.heapGoal(900), "a large heap is not marked over and over")
}
