package bucket

import (
	"io/fs"
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"
)

func TestARangeEndsWithItsObject(t *testing.T) {
	objects := s3mem.New()
	require.NoError(t, objects.CreateBucket("backups"))
	server := httptest.NewServer(gofakes3.New(objects).Server())
	defer server.Close()
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "us-east-1"} {
		t.Setenv(name, value)
	}
	for _, location := range []string{t.TempDir(), "s3://backups/parcels"} {
		b, err := Open(location)
		require.NoError(t, err)
		require.NoError(t, b.Put(t.Context(), "a/b", []byte("0123456789")))
		for offset, want := range map[int64]string{0: "012", 4: "456", 8: "89", 12: ""} {
			got, err := b.GetRange(t.Context(), "a/b", offset, 3)
			require.NoError(t, err)
			require.Equal(t, want, string(got))
		}
		_, err = b.GetRange(t.Context(), "a/c", 0, 3)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}
