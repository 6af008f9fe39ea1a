package backup

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

func TestBackupsCountUnderAnyNameOfTheirFolder(t *testing.T) {
	dir, id, other := t.TempDir(), rand.Text(), rand.Text()
	backUp := func(dir, cluster string) (folder string) {
		b, err := bucket.Open(dir)
		require.NoError(t, err)
		s := archive.Series{Bucket: b, Cluster: cluster, Name: archive.Following}
		_, err = s.Commit(t.Context(), archive.Manifest{Cluster: cluster, Cut: 2}, 1)
		require.NoError(t, err)
		return filepath.Join(dir, cluster)
	}
	link := func(name, to string) { require.NoError(t, os.Symlink(to, filepath.Join(dir, name))) }
	from, err := bucket.Open(dir)
	require.NoError(t, err)
	source := func(cluster string) (folders []string, err error) {
		series, err := seriesOf(t.Context(), from, nil, cluster, func(string) {})
		for _, s := range series {
			folders = append(folders, s.Cluster)
		}
		return folders, err
	}
	finds := func(cluster string, want ...string) {
		t.Helper()
		folders, err := source(cluster)
		require.NoError(t, err)
		require.Equal(t, want, folders)
	}

	link("0-alias", backUp(dir, id))
	link("newer", backUp(t.TempDir(), id))
	link("newest", "newer")
	finds("", id, "newer")
	finds(id, id, "newer")
	finds("newer", "newer")

	link("rehearsal", backUp(t.TempDir(), other))
	_, err = source("")
	require.ErrorContains(t, err, "several clusters")
	finds(id, id, "newer")
	finds(other, "rehearsal")

	manifests, err := filepath.Glob(filepath.Join(dir, "newer", archive.Following, "cuts", "*"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(manifests[0], []byte("damaged"), 0o600))
	finds(id, id, "newer")
	finds("newer", "newer")
	require.NoError(t, os.Remove(filepath.Join(dir, "rehearsal")))
	_, err = source("")
	require.ErrorContains(t, err, "several clusters", "the damaged one may be the real cluster's, and the sound one a test's")
}
