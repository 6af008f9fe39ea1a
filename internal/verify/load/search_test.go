package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
)

// upTo plays a cluster that is fast up to a rate, and slow beyond it.
func upTo(capacity float64) func(float64) (*load.Result, error) {
	return func(rate float64) (*load.Result, error) {
		result := &load.Result{Shape: load.Standard(rate, time.Second).Shape, Seconds: 1, WritesPerSecond: rate, P99: 10}
		result.Figures.Writes.Count = 1
		if rate > capacity {
			result.P99 = 51
		}
		return result, nil
	}
}

func TestSearchFindsTheBestRateFromEitherSide(t *testing.T) {
	for _, first := range []float64{2000, 100_000, 1_000_000} {
		found, err := load.Search(first, 50*time.Millisecond, upTo(123_456))
		require.NoError(t, err)
		assert.LessOrEqual(t, found.WritesPerSecond, 123_456.0)
		assert.Greater(t, found.WritesPerSecond, 123_456/1.05)
	}
}

func TestSearchMayFindNothing(t *testing.T) {
	found, err := load.Search(100, 50*time.Millisecond, upTo(0))
	require.NoError(t, err)
	assert.Nil(t, found.Best)
}

func TestAWrongAnswerEndsASearch(t *testing.T) {
	_, err := load.Search(100, time.Second, func(float64) (*load.Result, error) {
		return &load.Result{Wrong: ledger.Wrong{Count: 1, Examples: []string{"a lost add"}}}, nil
	})
	assert.ErrorContains(t, err, "a lost add")
}
