package hugepage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPostponingEnds(t *testing.T) {
	if isRefused() {
		t.Skip("this process was started without huge pages")
	}
	synctest.Test(t, func(t *testing.T) {
		Postpone(time.Second)
		require.True(t, isRefused())
		time.Sleep(2 * time.Second)
		require.False(t, isRefused())

		resume := Postpone(time.Hour)
		Postpone(time.Hour)()
		require.True(t, isRefused(), "only who postponed them may end that")
		resume()
		require.False(t, isRefused())
	})
}
