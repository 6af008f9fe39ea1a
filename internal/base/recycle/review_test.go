package recycle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABufferGoesOnlyAfterAWholeReviewWithoutABurst(t *testing.T) {
	var r Review
	buffer := make([]byte, 1000)
	require.True(t, r.Keeps(buffer))
	for range 2*usesPerReview - 2 {
		require.True(t, r.Keeps(buffer[:10]))
	}
	require.False(t, r.Keeps(buffer[:10]))
}
