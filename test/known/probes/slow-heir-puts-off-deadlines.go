//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

// The heir gets the last entry late, and the votes as late.
func TestKnownSlowHeirPutsOffDeadlines(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, heir, third := s.cast()
		delay := func(d time.Duration) { s.network[owner.id][heir.id].late, s.network[third.id][heir.id].late = d, d }
		if os.Getenv("CONTROL") == "" {
			delay(100 * time.Millisecond)
		}
		s.restartAllOn(0) // A node that has known quicker links would decline.
		s.applyFor(owner, time.Hour)
		before := s.lostTime()
		s.place(0, heir.id, owner.id, third.id)
		s.until("the heir owns the shard", func() bool { return s.owner(0) == heir })
		if lost := s.lostTime() - before; lost > 20*time.Millisecond {
			s.violate(OnTime, "the move has cost the odometer %v", lost)
		}
		delay(0)
		s.clearDeadline(heir)
	})
}
