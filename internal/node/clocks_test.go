package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheMonotonicClockFollowsTheRawOne(t *testing.T) {
	began, gained := time.Now(), time.Duration(0)
	var c clocks
	c.start(func() time.Duration { return time.Since(began) + gained })
	// wake reads the clocks as a round does, once a correction is due.
	wake := func() time.Duration {
		c.corrected = time.Now().Add(-correctEvery).Round(0)
		mono, _ := c.read()
		return mono
	}
	gained = 8 * time.Hour // The machine was suspended.
	for range 2 {
		require.LessOrEqual(t, (wake() - gained).Abs(), time.Since(began), "no more than the test itself has taken")
	}
	before := wake()
	gained -= time.Minute // A daemon has slewed Go's clock ahead.
	require.Equal(t, before+time.Microsecond, wake(), "it waits for the raw one")
}
