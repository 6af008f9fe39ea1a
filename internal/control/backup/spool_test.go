package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpoolFindsEachMessageAgain(t *testing.T) {
	s, err := newSpool(t.TempDir(), 3)
	require.NoError(t, err)
	defer s.file.Close()
	for i := range 1000 {
		require.NoError(t, s.add(uint32(i%3), bytes.Repeat([]byte{byte(i)}, 1+i%300)))
		if i%400 == 0 {
			require.NoError(t, s.flush())
		}
	}
	found := 0
	for shard := range uint32(3) {
		require.NoError(t, s.eachAt(shard, func(message []byte, at extent) error {
			again, err := s.at(shard, at)
			require.Equal(t, message, again)
			found++
			return err
		}))
	}
	require.Equal(t, 1000, found)
}
