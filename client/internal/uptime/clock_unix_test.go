//go:build linux || darwin

package uptime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheClockNeverRunsAheadOfTheDevice(t *testing.T) {
	for range 1000 {
		before, got := sleeplessNow(), Now()
		require.Greater(t, got, before-2*maxDrift)
		require.Less(t, got, sleeplessNow()+maxDrift)
	}
}

func TestAnAnchorLastsNeitherLongNorThroughSleep(t *testing.T) {
	now := time.Now()
	old := now.Add(-anchorLife)
	for _, a := range []*anchor{{at: old, wall: old.UnixNano()}, {at: now, wall: now.Add(-time.Minute).UnixNano()}} {
		_, good := a.read(now)
		require.False(t, good)
	}
}
