package bucket

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALinkIsListedAsWhatItLeadsTo(t *testing.T) {
	dir, volume := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(volume, filepath.Join(dir, "follow")))
	items, err := directory(dir).List(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, items, 1)
	require.True(t, items[0].Folder)

	require.NoError(t, os.Remove(volume))
	_, err = directory(dir).List(t.Context(), "")
	require.ErrorContains(t, err, "follow", "a volume that is away is not passed over in silence")
}
