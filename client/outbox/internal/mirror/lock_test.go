package mirror

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogIsOpenOnceByWhateverName(t *testing.T) {
	for name, link := range map[string]func(path, other string) error{"symbolic": os.Symlink, "hard": os.Link} {
		path, other := pathsIn(t.TempDir())[0], pathsIn(t.TempDir())[0]
		l, _, err := Open(path)
		require.NoError(t, err)
		require.NoError(t, l.Replace([]byte("the lock goes with the file"), 0))
		require.NoError(t, link(path, other))
		_, _, err = Open(other)
		require.Error(t, err, name)

		require.NoError(t, os.Remove(path+".lock"))
		_, _, err = Open(path)
		require.Error(t, err)
		require.NoError(t, l.Close())
	}
}

func TestARewriteThroughALinkReachesTheRealFile(t *testing.T) {
	dir := t.TempDir()
	link := filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Symlink(pathsIn(dir)[0], link))
	l, _, err := Open(link)
	require.NoError(t, err)
	require.NoError(t, l.Append([]byte("queued")))
	require.NoError(t, l.Replace([]byte("sent"), 0))
	require.NoError(t, l.Close())
	records, err := reopen(t, read(dir))
	require.NoError(t, err)
	require.Equal(t, "sent", records)
}

func TestACopyThatLiesBesideTheLinkIsStillUsed(t *testing.T) {
	link := filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Symlink(pathsIn(t.TempDir())[0], link))
	require.NoError(t, os.WriteFile(link+".copy", written(t, "put")[1], 0o600))
	l, records, err := Open(link)
	require.NoError(t, err)
	require.Len(t, records, 1)
	require.NoError(t, l.Close())
}

func TestFilesThatWereEmptiedOrRemovedAreNoNewLog(t *testing.T) {
	for _, d := range []disk{{{}, {}}, {{}, nil}, {nil, {}}} {
		_, err := reopen(t, d)
		require.ErrorIs(t, err, ErrDamaged)
	}
	paths := pathsIn(t.TempDir())
	l, _, err := Open(paths[0])
	require.NoError(t, err)
	require.NoError(t, l.Close())
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	_, _, err = Open(paths[0])
	require.ErrorIs(t, err, ErrDamaged)
}

func TestAPathMeansWhatItDoesToTheKernel(t *testing.T) {
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Mkdir(filepath.Join(dir, "release"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(dir, "release"), link))
	t.Chdir(link)
	l, _, err := Open("../log")
	require.NoError(t, err)
	require.NoError(t, l.Close())
	require.FileExists(t, pathsIn(dir)[0])
	_, _, err = Open("")
	require.ErrorContains(t, err, "names no file")
}

func TestALogWhoseFolderWasMovedLeavesItsSuccessorAlone(t *testing.T) {
	dir := t.TempDir()
	moved, _, err := Open(pathsIn(dir)[0])
	require.NoError(t, err)
	require.NoError(t, os.Rename(dir, filepath.Join(t.TempDir(), "old")))
	require.NoError(t, os.Mkdir(dir, 0o700))
	next, _, err := Open(pathsIn(dir)[0])
	require.NoError(t, err)
	require.NoError(t, next.Append([]byte("kept")))

	require.Error(t, moved.Replace([]byte("lost"), 0))
	require.Error(t, moved.Append([]byte("lost")))
	require.NoError(t, moved.Close())
	require.NoError(t, next.Close())
	records, err := reopen(t, read(dir))
	require.NoError(t, err)
	require.Equal(t, "kept", records)
}
