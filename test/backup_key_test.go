package test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestAnEncryptedBackupNeedsItsKeyBeforeAnythingIsChanged(t *testing.T) {
	old := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow})
	fresh, node := old.another(devcluster.Config{Nodes: 1, Shards: 2}), old.Node("n1")
	dir, clear, keys := t.TempDir(), t.TempDir(), t.TempDir()
	newKey := func(name string) (flag string, text []byte) {
		path := filepath.Join(keys, name)
		begin(t, nil, "backup", "key", path).succeeds()
		begin(t, nil, "backup", "key", path).fails("exists")
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		_, err = age.ParseIdentities(bytes.NewReader(text))
		require.NoError(t, err)
		return "--key-file=" + path, text
	}
	right, rightText := newKey("right")
	wrong, wrongText := newKey("wrong")
	// Any part that is only compressed begins with zstd's mark.
	isReadable := func(path string) bool {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return bytes.Contains(data, []byte{0x28, 0xb5, 0x2f, 0xfd})
	}

	old.collect(node, rand.Text())
	following := begin(t, nil, "backup", "--follow", "--to", dir, right, old.addr())
	following.says("saved")
	following.kill()
	begin(t, nil, "backup", "--to", clear, old.addr()).succeeds()
	files := filesIn(t, dir)
	require.True(t, slices.ContainsFunc(filesIn(t, clear), isReadable))
	require.False(t, slices.ContainsFunc(files, isReadable))

	for _, c := range []struct {
		dir, complaint string
		key            []string
	}{{dir, "give its key with --key-file", nil}, {dir, "a key that is not in --key-file", []string{wrong}}, {clear, "is not encrypted", []string{right}}} {
		for _, args := range [][]string{
			{"backup", "--to", c.dir, old.addr()}, {"backup", "--follow", "--to", c.dir, old.addr()},
			{"backup", "verify", "--from", c.dir}, {"export", "--from", c.dir}, {"restore", "--from", c.dir, fresh.addr()},
		} {
			begin(t, nil, append(args, c.key...)...).fails(c.complaint)
		}
	}
	begin(t, nil, "backup", "--to", dir, "--key-file", files[0], old.addr()).fails("--key-file")
	require.Equal(t, files, filesIn(t, dir))
	require.Nil(t, fresh.whereabouts().Restore)

	// A new key goes first in the file. The series then has objects under both.
	both := filepath.Join(keys, "both")
	require.NoError(t, os.WriteFile(both, append(wrongText, rightText...), 0o600))
	old.collect(node, rand.Text())
	following = begin(t, nil, "backup", "--follow", "--to", dir, "--key-file", both, old.addr())
	following.says("saved")
	following.kill()
	begin(t, nil, "restore", "--from", dir, wrong, fresh.addr()).fails("a key that is not in --key-file")
	require.Nil(t, fresh.whereabouts().Restore)
	begin(t, nil, "restore", "--from", dir, "--key-file", both, fresh.addr()).succeeds()
	require.Equal(t, old.export(), fresh.export())
	require.Equal(t, old.export(), exportCut(t, "--from", dir, "--key-file", both).records)
}
