//go:build ignore

package sim

import (
	"os"
	"testing"
)

func TestKnownMissedMoveWaitsForOldPeers(t *testing.T) {
	tell(t, 6, func(s script) {
		s.missMove(absences["restarted"], os.Getenv("CONTROL") != "", 0)
	})
}
