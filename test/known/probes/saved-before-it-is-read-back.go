//go:build ignore

package backup

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownSavedBeforeItIsReadBack(t *testing.T) {
	s := newLongSeries(t)
	if os.Getenv("CONTROL") != "" {
		s.slow.each = time.Second
	}
	s.flipBit("data/" + s.parts[len(s.parts)-1])
	verdict := s.runFor(2 * firstLook)
	require.NotEqual(t, saves, verdict, "cuts are called saved, and rest on a flipped bit")
}
