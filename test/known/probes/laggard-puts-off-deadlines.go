//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownLaggardPutsOffDeadlines(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, laggard, third := s.cast()
		wr := s.applyFor(owner, time.Minute)
		laggard.process.pause(4 * time.Second)
		s.runFor(4*time.Second + 50*time.Millisecond)
		if os.Getenv("CONTROL") != "" {
			s.runFor(3 * time.Second)
		}
		owner.stop(killed)
		s.lives(third, wr, time.Minute, time.Second)
	})
}
