package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASuspensionCountsOnceAsTime(t *testing.T) {
	n := &Node{started: time.Now()}
	n.sleeps.atStart = time.Hour
	// wake reads the clocks as a round does, after the wall clock has gained on the monotonic one.
	wake := func(sinceBoot time.Duration) time.Duration {
		n.sleeps.sinceBoot = func() time.Duration { return sinceBoot }
		n.sleeps.lastWall, n.sleeps.lastMono = time.Now().Add(-8*time.Hour).Round(0), time.Now()
		mono, _ := n.readClocks()
		return mono
	}
	wake(time.Hour)
	require.Zero(t, n.sleeps.total.Load(), "a step of the wall clock is no suspension")
	for range 2 {
		off := wake(9*time.Hour) - 8*time.Hour
		require.LessOrEqual(t, off.Abs(), time.Since(n.started), "no more than the test itself has taken")
	}
}
