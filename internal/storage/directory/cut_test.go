package directory

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

func TestDataThatIsBroughtBackRemembersThatItsLogWasCut(t *testing.T) {
	for _, cut := range []bool{false, true} {
		d, err := Open(Config{FS: vfs.Default, Root: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		require.NoError(t, d.SaveIdentity(identity.Identity{Disk: 1, InDoubt: cut, Cut: cut}))
		require.NoError(t, d.fs.MkdirAll(d.path(dataName, storeName), 0o755))
		require.NoError(t, d.fs.MkdirAll(d.path(dataName, clusterPrefix+"ours"), 0o755))
		require.NoError(t, d.setAside("ours"))
		folders, err := filepath.Glob(d.path(setAsidePrefix + "*"))
		require.NoError(t, err)

		enough := errors.New("enough")
		require.ErrorIs(t, d.BringBack(filepath.Base(folders[0]), false, func(found Salvage) (identity.Identity, error) {
			require.Equal(t, cut, found.WasCut)
			return identity.Identity{}, enough
		}), enough)
		require.NoError(t, d.Close())
	}
}
