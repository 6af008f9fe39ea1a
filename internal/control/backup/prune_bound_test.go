package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/once"
)

func TestErasedTextGoesWithinTheManualsTwoHours(t *testing.T) {
	require.LessOrEqual(t, once.Spared+2*prunePeriod(365*24*time.Hour, 5*time.Second), 2*time.Hour)
}
