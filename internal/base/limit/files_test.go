package limit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientsAndTablesTogetherLeaveFilesForTheRest(t *testing.T) {
	for all := 256; all <= 1<<20; all += 256 {
		shares := shareFiles(all)
		require.LessOrEqual(t, shares.Clients+shares.Tables, all-min(all/4, 1024), all)
		require.GreaterOrEqual(t, shares.Tables, all/8, all)
	}
	require.Equal(t, 100_000, shareFiles(131072).Clients, "the limit of the Debian package")
}
