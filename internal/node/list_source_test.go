package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAListDoesNotPayForTheTimeThatItYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := ownTime(func() { time.Sleep(time.Second) }, func(yield func()) {
			for range 3 {
				time.Sleep(time.Millisecond)
				yield()
			}
		})
		require.Equal(t, 3*time.Millisecond, busy)
	})
}
