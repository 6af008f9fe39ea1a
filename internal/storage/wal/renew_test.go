package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// counting adds up what is written to the files that were opened again, as the writer's are.
type counting struct {
	vfs.FS
	bytes *int
}

func (c counting) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	return countedFile{file, c.bytes}, err
}

type countedFile struct {
	vfs.File
	bytes *int
}

func (f countedFile) WriteAt(p []byte, offset int64) (int, error) {
	*f.bytes += len(p)
	return f.File.WriteAt(p, offset)
}

func TestRenewalsThatRestartsCutShortTakeLittleRoom(t *testing.T) {
	const restarts, batches = 5, 6
	files, dir := counting{vfs.Default, new(int)}, t.TempDir()
	for range restarts {
		l, _ := mustOpen(t, Config{FS: files, Dir: dir}, 0)
		l.Renew()
		for range batches {
			l.Append([]byte("a vote"))
			mustSync(t, l)
		}
		require.NoError(t, l.Close())
	}
	require.LessOrEqual(t, *files.bytes, restarts*(batches+1)*blockSize)
}
