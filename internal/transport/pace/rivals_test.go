package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatRivalsTake(t *testing.T) {
	was := machineTimes{busy: 10, nice: 1, idle: 10}
	require.EqualValues(t, 0, taken(was, machineTimes{busy: 12, nice: 1, idle: 10}, 2*time.Second), "its own load")
	require.EqualValues(t, 75, taken(was, machineTimes{busy: 12, nice: 1, idle: 10}, time.Second/2))
	require.EqualValues(t, 0, taken(was, machineTimes{busy: 12, nice: 2.5, idle: 10}, time.Second/2), "nice ones")
	require.EqualValues(t, 0, taken(machineTimes{}, machineTimes{}, time.Second), "a kernel that does not say")
}
