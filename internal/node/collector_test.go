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

func TestOnlyANodeThatFillsItsBuffersCountsAsBusy(t *testing.T) {
	const checkpoint = 6400
	var f inflow
	var buffered int64
	apply := func(bytes int64) bool {
		if buffered += bytes; buffered >= checkpoint {
			buffered = bytes
		}
		return f.isBusy(buffered, checkpoint)
	}
	for range 1000 {
		require.False(t, apply(300), "a buffer that fills in five seconds")
	}
	require.True(t, apply(2000))
	for range busyPeriodsAfter - 1 {
		require.True(t, apply(0), "a lull")
	}
	for range busyPeriods {
		apply(0)
	}
	require.False(t, apply(0))
}

func TestABusyHeapKeepsToTheBudget(t *testing.T) {
	for total := int64(MinMemory); total <= 64<<30; total += total / 4 {
		b := splitMemory(total)
		require.LessOrEqual(t, int64(b.busyHeapGoal(1<<20)), min(b.usualHeap, 13*b.checkpoint), "of %d MiB", total>>20)
	}
}

func TestACrampedHeapHasTheReserveUntilItCanDoWithout(t *testing.T) {
	const reserve, goal = 40, 350
	var c cramp
	require.Zero(t, c.lend(reserve, 260, goal))
	require.EqualValues(t, reserve, c.lend(reserve, 310, goal))
	for range 1000 {
		require.EqualValues(t, reserve, c.lend(reserve, 310, goal+reserve), "the room that it has now is only lent")
	}
	require.EqualValues(t, reserve, c.lend(reserve, 260, goal+reserve), "one good second is not enough")
	for range 60 {
		c.lend(reserve, 260, goal+reserve)
	}
	require.Zero(t, c.lend(reserve, 260, goal))
}
