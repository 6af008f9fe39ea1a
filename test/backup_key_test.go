package test

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"filippo.io/age"
	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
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

func TestAForgottenKeyIsNoticedThoughNoEarlierBackupCanBeRead(t *testing.T) {
	c, key := start(t, devcluster.Config{Nodes: 1, Shards: 1}), filepath.Join(t.TempDir(), "key")
	begin(t, nil, "backup", "key", key).succeeds()

	var refuses atomic.Pointer[string]
	objects := s3mem.New()
	require.NoError(t, objects.CreateBucket("backups"))
	s3 := gofakes3.New(objects).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if with := refuses.Load(); with != nil && r.Method == "GET" && strings.Contains(r.URL.Path, "/job-first/") {
			http.Error(w, "<Error><Code>"+*with+"</Code></Error>", http.StatusForbidden)
		} else {
			s3.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	env := []string{"AWS_ENDPOINT_URL=" + server.URL, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_REGION=us-east-1"}
	backUp := func(to string, flags ...string) *verb {
		return begin(t, env, append([]string{"backup", "--to", to, c.addr()}, flags...)...)
	}

	for _, with := range []string{"AccessDenied", "InvalidObjectState"} {
		to := "s3://backups/" + with
		backUp(to, "--job=first", "--key-file", key).succeeds()
		backUp(to, "--unencrypted").fails("give its key")
		refuses.Store(&with)
		backUp(to).fails("they may be encrypted")
		backUp(to, "--unencrypted").succeeds()
		refuses.Store(nil)
	}

	dir := t.TempDir()
	backUp(dir, "--job=first", "--key-file", key).succeeds()
	series := filepath.Join(dir, c.whereabouts().Cluster, "job-first")
	require.NoError(t, os.RemoveAll(filepath.Join(series, "cuts")))
	backUp(dir).fails("give its key")
	require.NoError(t, os.RemoveAll(series))
	require.NoError(t, os.Symlink("a volume that is away", series))
	backUp(dir).fails("leads to no folder")
}
