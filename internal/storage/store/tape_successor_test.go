package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATapeBeginsWithWholeBlocksOnlyAfterALongOne(t *testing.T) {
	tape := newTape()
	for range 32 * tracks {
		tape.add(0, make([]byte, blockSize))
	}
	next := func() int {
		tape = tape.successor()
		for shard := range uint32(tracks) {
			tape.add(shard, []byte("write"))
		}
		return len(tape.tracks[0].blocks[0])
	}
	require.Equal(t, blockSize, next())
	require.Less(t, next(), blockSize/16)
}
