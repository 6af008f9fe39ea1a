package overlay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachEditIsInExactlyOnePart(t *testing.T) {
	for edit := range 100 {
		name, holders := fmt.Sprint("edit-", edit), 0
		for part := range 7 {
			var share Share
			require.NoError(t, share.Set(fmt.Sprintf("%d/7", part+1)))
			if share.Has(name) {
				holders++
			}
		}
		require.Equal(t, 1, holders, name)
		require.True(t, new(Share).Has(name))
	}
}

func TestAShareThatWouldPickNothingIsRefused(t *testing.T) {
	for _, text := range []string{"0/7", "8/7", "1/0", "3", ""} {
		require.Error(t, new(Share).Set(text), text)
	}
}
