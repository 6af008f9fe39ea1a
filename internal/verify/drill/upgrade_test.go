package drill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// TestUpgradeDrill takes real nodes of 1.3.0 to this program one by one under load,
// back again, and forward for good.
func TestUpgradeDrill(t *testing.T) {
	effort.SkipUnlessThorough(t)
	program, err := devtest.Build(t.Context(), t.TempDir())
	require.NoError(t, err)
	old, err := devtest.BuildCommit(t.Context(), t.TempDir(), devtest.Release130)
	require.NoError(t, err)
	requireClean(t, program, "--duration", "45s", "--faults", "upgrade", "--old-program", old)
}
