package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASuspensionCountsOnceAsTime(t *testing.T) {
	n := &Node{started: time.Now()}
	n.sleeps.atStart = time.Hour
	n.sleeps.sinceBoot = func() time.Duration { return time.Hour }
	n.sleeps.count(n.mono)
	require.Zero(t, n.sleeps.total.Load(), "a step of the wall clock is no suspension")

	n.sleeps.sinceBoot = func() time.Duration { return 9 * time.Hour }
	for range 2 {
		n.sleeps.count(n.mono)
		require.Equal(t, 8*time.Hour, n.mono().Truncate(time.Hour))
	}
}
