package table

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A verifier's word is an all-clear, so it must miss no byte, whatever the size of its reads and whatever is in memory.
func TestAVerifierPassesOnlySoundTables(t *testing.T) {
	s := NewSet(Config{FS: vfs.Default, Dir: t.TempDir(), Memory: 1 << 20})
	loaded := writeAndReopen(t, s, 1, Options{Compress: true}, parcels(1500), 7)
	if loaded.acquireDirect() == nil {
		t.Skip("this file system has no direct reads")
	}
	loaded.release()
	require.NoError(t, loaded.Load())
	var verifier Verifier
	verify := func(size int) (sound bool, read int64) {
		sound = verifier.Verify(loaded, func(last int) int { read += int64(last); return size })
		return sound, read
	}
	sizes := []int{1, 1000, page, 1 << 20}
	for _, size := range sizes {
		sound, read := verify(size)
		require.True(t, sound)
		require.GreaterOrEqual(t, read, loaded.Size)
	}
	sound, _ := verify(0)
	require.False(t, sound, "it has given up")

	good := contents(t, s, 1)
	require.Greater(t, len(good), 3*page)
	file, err := s.fs.OpenReadWrite(s.Path(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	places := []int64{loaded.indexAt - 1, loaded.indexAt, loaded.filterAt - 1, loaded.filterAt, loaded.Size - 1}
	for at := int64(0); at < loaded.Size; at += 211 {
		places = append(places, at)
	}
	for i, at := range places {
		_, err := file.WriteAt([]byte{good[at] ^ 1<<(i%8)}, at)
		require.NoError(t, err)
		sound, _ := verify(sizes[i%len(sizes)])
		require.False(t, sound, "a flipped bit at %d", at)
		_, err = file.WriteAt(bytes.Clone(good[at:at+1]), at)
		require.NoError(t, err)
	}
	sound, _ = verify(page)
	require.True(t, sound)

	require.NoError(t, os.Truncate(s.Path(1), loaded.Size-1))
	sound, _ = verify(page)
	require.False(t, sound, "the file is short")
}
