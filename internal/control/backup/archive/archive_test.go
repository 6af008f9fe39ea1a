package archive

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

func TestASeriesIsFoundThroughLinksAndOnce(t *testing.T) {
	dir, cluster, volume, id := t.TempDir(), t.TempDir(), t.TempDir(), rand.Text()
	for link, to := range map[string]string{
		filepath.Join(dir, id): cluster, filepath.Join(cluster, Following): volume,
		filepath.Join(dir, "production"): id, filepath.Join(dir, "stale"): "gone", filepath.Join(cluster, "latest"): "gone",
	} {
		require.NoError(t, os.Symlink(to, link))
	}
	b, err := bucket.Open(dir)
	require.NoError(t, err)
	var said string
	say := func(line string) { said += line }
	all, err := AllSeries(t.Context(), b, say)
	require.NoError(t, err)
	require.Contains(t, said, "stale")
	require.Contains(t, said, "latest")
	require.Equal(t, []Series{{Bucket: b, Cluster: id, Name: Following}}, all)

	for _, away := range []string{volume, cluster} {
		require.NoError(t, os.RemoveAll(away))
		_, err = AllSeries(t.Context(), b, say)
		require.ErrorContains(t, err, id, "a volume that is away is not passed over in silence")
	}
}
