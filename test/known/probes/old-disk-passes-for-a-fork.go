//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownOldDiskPassesForAFork(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, first, victim := s.cast()
		stranger := s.others()[0]
		victim.backUp()
		s.cut(victim, owner, 4*time.Second)
		s.cut(victim, first, 4*time.Second)
		victim.restart(killed, 0)
		s.runFor(3 * time.Second)
		if os.Getenv("CONTROL") == "" {
			stranger.stop(killed)
		}
		victim.stop(powerCut)
		s.runFor(time.Second)
		s.putBack(victim)
		victim.start()
		s.runFor(5 * time.Second)
		stranger.start()
		s.runFor(10 * time.Second)
	})
}
