package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADiskIsShortOnlyIfSlowSyncsAreCommon(t *testing.T) {
	var d Disk
	var now time.Duration
	pacing := Pacing{Delay: maxDelay}
	sync := func(count int, every, took time.Duration) bool {
		for range count {
			now += every
			d.Synced(now, took, pacing)
		}
		return d.Short(now, Pacing{})
	}
	require.False(t, sync(100, time.Second, time.Second), "those waited for a processor")
	pacing = Pacing{}
	require.False(t, sync(10_000, 5*time.Millisecond, 5*time.Millisecond), "a busy log is always syncing")
	require.False(t, sync(100, 2*time.Second, 30*time.Millisecond))
	require.True(t, sync(5, 200*time.Millisecond, 30*time.Millisecond))
	require.True(t, sync(1, shortFor/2, time.Millisecond))
	require.False(t, d.Short(now, Pacing{Delay: maxDelay}), "the processors are shorter")
	require.False(t, sync(1, shortFor, 30*time.Millisecond))
}
