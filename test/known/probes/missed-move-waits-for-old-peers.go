//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownMissedMoveWaitsForOldPeers(t *testing.T) {
	tell(t, 6, func(s script) {
		s.missMove(func(m *machine, d time.Duration) { m.restart(killed, d) }, os.Getenv("CONTROL") != "")
	})
}
