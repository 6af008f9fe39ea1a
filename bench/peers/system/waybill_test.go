package system

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/bench/peers/load"
)

func TestParseBench(t *testing.T) {
	result, err := parseBench([]byte(`{"writes_per_s":900,"wrong":{"count":1},
		"figures":{"writes":{"p50_ms":2.5,"p99_ms":"Infinity"}},"nodes":[{"end_rss_bytes":1048576},{"end_rss_bytes":2097152}]}`), nil)
	require.ErrorIs(t, err, load.ErrWrong)
	assert.Equal(t, Result{Figures: load.Figures{Applied: 900, P50: 2.5, P99: math.Inf(1)}, Memory: 3}, result)
}
