//go:build ignore

package sim

import (
	"os"
	"testing"
)

func TestKnownDamageAndRollbackLoseAWrite(t *testing.T) {
	tell(t, 3, func(s script) {
		wr, victim, holder, lagging := s.leaveOneHolder(powerCut)
		if os.Getenv("CONTROL") == "" {
			s.startLost(holder)
		} else {
			holder.start()
		}
		victim.start()
		lagging.start()
		s.rest()
		s.replays(lagging, wr)
	})
}
