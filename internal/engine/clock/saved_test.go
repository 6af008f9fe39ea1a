package clock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNotesOfEarlierBuildsAreRead(t *testing.T) {
	for tail, shards := range map[string]string{"": "", "\x00ages": "ages", "\x09\x08\x00ages": "ages"} {
		var saved Saved
		require.NoError(t, saved.Replay(append([]byte{0, 1, 2, 3, 4, 5, 6}, tail...)))
		require.Equal(t, Saved{Floor: 2, Ahead: 3, Mark: 4, Legacy: Legacy{5, 6}, Shards: shards}, saved)
	}
}
