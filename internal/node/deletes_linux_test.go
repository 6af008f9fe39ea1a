package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type diskWithSpace struct {
	vfs.FS
	free uint64
}

func (d diskWithSpace) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free}, nil
}

func TestGradualDeletes(t *testing.T) {
	const size = 5 * deleteStep
	run := func(name string, free uint64, test func(t *testing.T, d *gradualDeletes, path string)) {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "table")
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			require.NoError(t, os.Truncate(path, size))
			synctest.Test(t, func(t *testing.T) { test(t, &gradualDeletes{FS: diskWithSpace{vfs.Default, free}}, path) })
		})
	}
	run("the name goes at once, and the space later", ampleSpace, func(t *testing.T, d *gradualDeletes, path string) {
		require.NoError(t, d.Remove(path))
		require.NoFileExists(t, path)
		time.Sleep(deleteRest)
		require.NotZero(t, d.unfreed.Load())
		time.Sleep(time.Second)
		require.Zero(t, d.unfreed.Load())
	})
	run("a disk that is short of space gets it at once", ampleSpace-1, func(t *testing.T, d *gradualDeletes, path string) {
		require.NoError(t, d.Remove(path))
		require.Zero(t, d.unfreed.Load())
	})
	run("a reader keeps the whole file", ampleSpace, func(t *testing.T, d *gradualDeletes, path string) {
		reader, err := os.Open(path)
		require.NoError(t, err)
		defer reader.Close()
		require.NoError(t, d.Remove(path))
		time.Sleep(time.Second)
		_, err = reader.ReadAt([]byte{0}, size-1)
		require.NoError(t, err)
	})
	run("so does a hard link", ampleSpace, func(t *testing.T, d *gradualDeletes, path string) {
		require.NoError(t, os.Link(path, path+".copy"))
		require.NoError(t, d.Remove(path))
		time.Sleep(time.Second)
		info, err := os.Stat(path + ".copy")
		require.NoError(t, err)
		require.EqualValues(t, size, info.Size())
	})
}
