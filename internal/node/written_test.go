package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/store"
)

func TestWrittenBytesAreCountedByFolderAndCategory(t *testing.T) {
	d := newDisk(vfs.NewMem(), "")
	for i, file := range []purpose{{"log", "any"}, {"log/more", store.Sweeps}, {"log", store.Sweeps}, {"logs", store.Sweeps}} {
		require.NoError(t, d.MkdirAll(file.folder, 0o755))
		created, err := d.Create(file.folder+"/file", file.category)
		require.NoError(t, err)
		_, err = created.Write(make([]byte, 1<<i))
		require.NoError(t, err)
		_, err = created.WriteAt(make([]byte, 100<<i), 0)
		require.NoError(t, err)
	}
	each, all := d.written.under("log")
	require.Equal(t, map[vfs.DiskWriteCategory]uint64{"any": 101, store.Sweeps: 606}, each)
	require.EqualValues(t, 707, all)
}
