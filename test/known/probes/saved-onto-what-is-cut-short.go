//go:build ignore

package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownDamageAfterTheLastReading(t *testing.T) {
	s := newLongSeries(t)
	s.slow.each = 0
	worker := &taker{series: s.Series, last: s.cut, unchecked: true}
	require.NoError(t, worker.check(t.Context(), reading.reads))
	s.flipBit("data/" + s.parts[0])
	require.NoError(t, worker.check(t.Context(), os.Getenv("CONTROL") != ""))
	require.True(t, worker.unchecked || worker.damaged != nil, "cuts on a damaged image count as saved")
}
