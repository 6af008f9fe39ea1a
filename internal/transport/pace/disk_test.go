package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADiskIsShortOnlyIfSlowSyncsAreCommon(t *testing.T) {
	var d Disk
	var now time.Duration
	sync := func(count int, every, took time.Duration) bool {
		for range count {
			now += every
			d.Synced(now, took)
		}
		return d.Short(now, Pacing{})
	}
	require.False(t, sync(10_000, 5*time.Millisecond, 5*time.Millisecond), "a busy log is always syncing")
	require.False(t, sync(100, 2*time.Second, 20*time.Millisecond))
	require.True(t, sync(5, 200*time.Millisecond, 20*time.Millisecond))
	require.True(t, sync(1, shortFor/2, time.Millisecond))
	require.False(t, d.Short(now, Pacing{Delay: maxDelay}), "the processors are shorter")
	require.False(t, sync(1, shortFor, 20*time.Millisecond))
}
