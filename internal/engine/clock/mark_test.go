package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheMarkOfTokens(t *testing.T) {
	const began, day = 1000 * 24 * time.Hour, 24 * time.Hour
	// A stage lasts so long, with cluster time and the wall clocks so far from the time that the nodes have run for.
	type stage struct{ lasts, now, walls time.Duration }
	for name, test := range map[string]struct {
		stages []stage
		want   time.Duration
	}{
		"right clocks":                           {[]stage{{time.Hour, 0, 0}}, 0},
		"wall clocks step back":                  {[]stage{{time.Hour, 0, -day}}, 0},
		"wall clocks step ahead":                 {[]stage{{time.Hour, 0, day}}, 0},
		"a short outage counts at once":          {[]stage{{time.Second, maxLeap / 2, maxLeap / 2}, {time.Hour, maxLeap / 2, -day}}, maxLeap / 2},
		"a long one counts after the wait":       {[]stage{{markWait, day, day}, {time.Hour, day, 0}}, day},
		"fast clocks are mended within it":       {[]stage{{markWait - time.Second, day, day}, {time.Hour, day, 0}}, 0},
		"each gap has a wait of its own":         {[]stage{{markWait - time.Second, day, day}, {time.Second, day, 0}, {time.Minute, day, day}}, 0},
		"it does not pass a slow cluster's time": {[]stage{{time.Hour, -time.Minute, -time.Minute}}, -time.Minute},
	} {
		var mark Mark
		var ran time.Duration
		at := func(off time.Duration) uint64 { return uint64((began + ran + off).Microseconds()) }
		mark.Follow(at(0), at(0), ran)
		for _, s := range test.stages {
			for end := ran + s.lasts; ran < end; {
				ran += time.Second
				was := mark.At
				mark.Follow(at(s.now), at(s.walls), ran)
				require.GreaterOrEqual(t, mark.At, was, name)
			}
		}
		require.Equal(t, at(test.want), mark.At, name)
	}
}

func TestMarksThatArePassedOnRunNoFaster(t *testing.T) {
	const began, ahead = 1 << 50, 1 << 51
	marks := []Mark{{At: began}, {At: began}}
	for i := range 100 {
		mark, peer := &marks[i%2], marks[1-i%2]
		mark.Raise(peer.At)
		mark.Follow(ahead, ahead, time.Duration(i)*time.Second)
	}
	require.InDelta(t, began+99e6, marks[1].At, 1e6)
}
