package owner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheStoreIsSeldomAskedWhileMostKeysAreOld(t *testing.T) {
	var c created
	asked := func(keys, newEvery int) (count int) {
		for key := range keys {
			if c.isWorthAsking() {
				c.noteAnswer(key%newEvery == 0)
				count++
			}
		}
		return count
	}
	require.Equal(t, 10_000, asked(10_000, 2))
	require.Less(t, asked(10_000, 11), 1000)
	asked(200, 1)
	require.Equal(t, 100, asked(100, 1))
}
