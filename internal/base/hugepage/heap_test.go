package hugepage

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLeadFollowsAllocationUpToTheGoal(t *testing.T) {
	var l lead
	advance := func(used, allocated, goal int) [2]int {
		from, to := l.advance(usage{used: used * Size, allocated: allocated * Size, goal: goal * Size})
		return [2]int{from / Size, to / Size}
	}
	require.Equal(t, [2]int{10, 10}, advance(10, 100, 50), "nothing is known of the pace yet")
	require.Equal(t, [2]int{11, 31}, advance(11, 101, 50))
	require.Equal(t, [2]int{31, 32}, advance(12, 102, 50), "no page is asked for twice")
	require.Equal(t, [2]int{40, 50}, advance(40, 130, 50), "the heap will not grow past its goal")
	require.Equal(t, [2]int{8, 30}, advance(8, 131, 30), "pages may have been given back")

	for range 200 {
		advance(8, 131, 1000)
	}
	require.Equal(t, [2]int{7, 8}, advance(7, 131, 1000), "an idle heap needs no lead")
}

func TestAHighGoalOfTheRuntimeIsNotFollowed(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100_000))
	runtime.GC()
	now := newGauge().read(func(live int) int { return live + 10*Size })
	require.LessOrEqual(t, now.goal, now.used+11*Size)
}

func TestPopulatingChangesNothing(t *testing.T) {
	memory := make([]byte, 2*Size)
	memory[Size] = 7
	Populate(memory)
	require.Equal(t, byte(7), memory[Size])
}
