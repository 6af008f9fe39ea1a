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
		delay := func(d time.Duration) { s.network[owner.id][first.id].late, s.network[owner.id][second.id].late = d, d }
		if os.Getenv("CONTROL") == "" {
			delay(300 * time.Millisecond)
		}
		wr := s.applyFor(owner, time.Minute)
		owner.stop(killed)
		s.hasLostNoTime()
		delay(0)
		s.lives(first, wr, time.Minute, 0)
	})
}
