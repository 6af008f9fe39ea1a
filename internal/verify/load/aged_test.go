package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/load"
)

func TestAnAgedRunInPartsIsAuditedWithItsFill(t *testing.T) {
	t.Parallel()
	_, config := small(t, "", time.Minute)
	// With no scans, no parcel has to expire, which the fake can't do.
	config.Aged, config.Mix, config.TraceDir = load.Aged{Parcels: 500, Passes: 1}, load.Mix{Cash: 1}, t.TempDir()
	whole, err := load.Merge(runParts(t, config))
	require.NoError(t, err)
	require.NoError(t, whole.Err())
	assert.EqualValues(t, 500+whole.Aging.Arrived, whole.Final.Parcels)

	report, err := audit.Run(t.Context(), []string{config.TraceDir}, audit.Options{})
	require.NoError(t, err)
	assert.Subset(t, []string{"bounded-wait"}, report.Broken(), "only a wait may suffer from a crowded machine")
	assert.Equal(t, 500+whole.Counts.Applied, report.Counts.Applied)
	assert.Zero(t, report.Counts.Unread)
}
