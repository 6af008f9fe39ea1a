//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownSlowLinkPutsOffDeadlines(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.runFor(2 * time.Second)
		delay := func(d time.Duration) {
			for _, from := range s.machines {
				s.network[from.id][first.id].late, s.network[from.id][second.id].late = d, d
			}
		}
		for d := time.Duration(0); d <= 1200*time.Millisecond && os.Getenv("CONTROL") == ""; d += 50 * time.Millisecond {
			delay(d)
			s.runFor(300 * time.Millisecond)
		}
		s.applyFor(owner, time.Hour)
		before := s.lostTime()
		owner.stop(killed)
		delay(0)
		if lost := s.lostTime() - before; lost > 50*time.Millisecond {
			s.violate(OnTime, "the odometer has lost %v", lost)
		}
		s.clearDeadline(first)
	})
}
