package pace

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersShareOneBudget(t *testing.T) {
	const piece, span = 10 * time.Millisecond, 100 * time.Second
	for _, test := range []struct {
		workers     int
		cores, want float64
	}{{1, 0.2, 0.2}, {8, 0.2, 0.2}, {8, 2, 2}, {1, 2, 1}} {
		var b Budget
		var worked time.Duration
		start := time.Now()
		ends := slices.Repeat([]time.Duration{piece}, test.workers)
		for ends[0] < span {
			worked += piece
			ends[0] += b.charge(start.Add(ends[0]), piece, test.cores) + piece
			slices.Sort(ends)
		}
		require.InEpsilon(t, test.want, worked.Seconds()/span.Seconds(), 0.02, "%+v", test)
	}
}
