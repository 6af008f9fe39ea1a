package backup

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

type unlistable struct{ bucket.Bucket }

func (unlistable) List(context.Context, string) ([]bucket.Item, error) { return nil, syscall.ETIMEDOUT }

func TestNoFaultLetsABackupPastTheCheckOfItsKey(t *testing.T) {
	dir, keyFile := t.TempDir(), filepath.Join(t.TempDir(), "key")
	require.NoError(t, archive.CreateKeyFile(keyFile))
	file, err := os.Open(keyFile)
	require.NoError(t, err)
	defer file.Close()
	key, err := archive.ReadKey(file)
	require.NoError(t, err)
	to, err := bucket.Open(dir)
	require.NoError(t, err)
	_, err = archive.Series{Bucket: to, Cluster: "c", Name: archive.Following, Key: key}.Commit(t.Context(), archive.Manifest{Cut: 2}, 1)
	require.NoError(t, err)

	require.ErrorIs(t, checkKey(t.Context(), unlistable{to}, nil, "c"), syscall.ETIMEDOUT)
	require.ErrorIs(t, checkKey(t.Context(), &unreadable{to, "", syscall.ETIMEDOUT}, nil, "c"), syscall.ETIMEDOUT)
	require.NoError(t, checkKey(t.Context(), &unreadable{to, "", syscall.EACCES}, key, "c"), "a worker with a key needs no right to read")
	require.ErrorIs(t, checkKey(t.Context(), &unreadable{to, "", syscall.EACCES}, nil, "c"), archive.ErrWithheld)
	archived := minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "InvalidObjectState"}
	require.NoError(t, checkKey(t.Context(), &unreadable{to, "", archived}, key, "c"), "an archived backup bars no new one")

	require.NoError(t, os.Symlink("gone", filepath.Join(dir, "c", archive.JobPrefix+"away")))
	require.ErrorIs(t, checkKey(t.Context(), to, nil, "c"), archive.ErrKey)
	require.NoError(t, checkKey(t.Context(), to, key, "c"))

	require.NoError(t, os.RemoveAll(filepath.Join(dir, "c", archive.Following)))
	require.ErrorContains(t, checkKey(t.Context(), to, nil, "c"), "leads to no folder", "what is away may be encrypted")
	require.NoError(t, checkKey(t.Context(), to, key, "c"))
	_, err = archive.Series{Bucket: to, Cluster: "c", Name: archive.Following}.Commit(t.Context(), archive.Manifest{Cut: 2}, 1)
	require.NoError(t, err)
	require.NoError(t, checkKey(t.Context(), to, nil, "c"), "another shows that they are not")

	_, err = archive.Series{Bucket: to, Cluster: "d", Name: archive.Following, Key: key}.Put(t.Context(), 1, []byte("part"))
	require.NoError(t, err)
	require.ErrorIs(t, checkKey(t.Context(), to, nil, "d"), archive.ErrKey, "it has no sound manifest")
	require.NoError(t, checkKey(t.Context(), to, key, "d"))
}
