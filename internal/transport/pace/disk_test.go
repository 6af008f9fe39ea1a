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

func TestADiskThatTakesMuchIsShortBeforeItsSyncsAreSlow(t *testing.T) {
	var d Disk
	now, end := time.Second, uint64(1<<40)
	write := func(span time.Duration, rate uint64) bool {
		for range span / time.Millisecond {
			now, end = now+time.Millisecond, end+rate/1000
			d.Wrote(now, end)
		}
		return d.Short(now, Pacing{Delay: maxDelay})
	}
	require.False(t, write(5*time.Second, heavyRate/2), "the log was long at the start")
	require.True(t, write(2*time.Second, 2*heavyRate))
	require.True(t, write(shortFor/2, heavyRate/2), "compression may be why it takes less")
	require.False(t, write(shortFor, heavyRate/2))
}
