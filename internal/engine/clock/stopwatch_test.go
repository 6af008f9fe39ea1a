package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnEntrysDateCountsForASecondAtMost(t *testing.T) {
	now := Now{Mono: time.Minute, Cluster: 100e6, SteadyFrom: 50e6, Moment: 50e6}
	require.EqualValues(t, 49.1e6, now.MadeBy(99.1e6))
	require.Equal(t, now.Moment, now.MadeBy(98.9e6), "its maker may have stood still")
	require.Equal(t, now.Moment, now.MadeBy(101e6))
	require.Equal(t, now.Moment, now.MadeBy(0))
	now.SteadyFrom = 99.5e6
	require.Equal(t, now.Moment, now.MadeBy(99.1e6), "the time has jumped since")
}
