package clock

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// apart returns how far the nodes' times differ.
func (f *fleet) apart() time.Duration {
	var times []time.Duration
	f.each(func(_ int, m *machine) { times = append(times, f.ahead(m)) })
	return slices.Max(times) - slices.Min(times)
}

func TestManyNodesTellOneTimeThoughTheirWallClocksDiffer(t *testing.T) {
	const ms = time.Millisecond
	forSizes(t, func(t *testing.T, f *fleet) {
		f.step, f.jitter, f.way = ms, 4*ms, func(int, int) time.Duration { return ms }
		for i := range f.nodes {
			f.start(i, time.Duration(f.random.NormFloat64()*float64(15*ms)))
		}
		f.run(6*time.Second, nil)
		for range 10 {
			f.run(round, nil)
			require.Less(t, f.apart(), 4*ms)
		}

		f.each(func(_ int, m *machine) { m.wallOff = 0 })
		f.run(7*time.Second, nil)
		f.run(round, f.tells(0, 0))
	}, 12, 60)
}
