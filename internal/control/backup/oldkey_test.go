package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

func newKey(t *testing.T) *archive.Key {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, archive.CreateKeyFile(path))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	key, err := archive.ReadKey(file)
	require.NoError(t, err)
	return key
}

func TestWhatNoCutNeedsDoesNotNeedItsOldKey(t *testing.T) {
	folder, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	series := archive.Series{Bucket: folder, Cluster: "c", Name: archive.Following, Key: newKey(t)}
	require.NoError(t, series.PutBookmark(t.Context(), &archive.Bookmark{Parts: 3}))
	_, err = series.Offer(t.Context(), &archive.Image{Stamp: 1e15})
	require.NoError(t, err)

	series.Key = newKey(t)
	bookmark, err := series.Bookmark(t.Context())
	require.NoError(t, err)
	require.Zero(t, *bookmark)
	leader := &taker{series: series, shards: make([]shardState, 1)}
	require.NoError(t, leader.readOffers(t.Context()))
	require.Empty(t, leader.offers)
}
