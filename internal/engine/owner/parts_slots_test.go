package owner

import (
	"container/heap"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotsShrinkAfterAnOutageThoughSomeAreAlwaysInUse(t *testing.T) {
	const peak = 10_000
	s, inUse := slots{count: peak}, []int{peak - 3, peak - 2, peak - 1}
	for slot := range peak - len(inUse) {
		heap.Push(&s.blank, slot)
	}
	for now := time.Duration(0); s.count > slotsAtOnce && now < 5*time.Second; now += 7 * time.Millisecond {
		inUse = append(inUse, new(parts).takeSlot(&s))
		heap.Push(&s.blank, inUse[0])
		inUse = inUse[1:]
		s.trim(now)
		require.Len(t, s.blank.IntSlice, s.count-len(inUse))
		for _, slot := range inUse {
			require.Less(t, slot, s.count)
		}
	}
	require.LessOrEqual(t, s.count, slotsAtOnce)
}
