package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

func TestOnlyABackupThatHasPlainlyStoppedIsToldToRetireItsCluster(t *testing.T) {
	const minute = 60_000_000
	cuts := []archive.Cut{{Time: minute}, {Time: 2 * minute}}
	require.True(t, stoppedAt(cuts, 2*minute, time.Hour))
	require.False(t, stoppedAt(cuts, minute, time.Hour), "it has made a cut during the restore")
	require.False(t, stoppedAt(cuts, 3*minute, time.Hour), "the cluster has had a single backup since")
	require.False(t, stoppedAt(cuts, 2*minute, 2*time.Minute), "it makes cuts seldom")
	require.False(t, stoppedAt(cuts[:1], minute, time.Hour), "nothing shows how often it does")
}
