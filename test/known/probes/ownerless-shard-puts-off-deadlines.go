//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownOwnerlessShardPutsOffDeadlines(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		s.applyFor(owner, time.Hour)
		owner.stop(killed)
		if first.stop(killed); os.Getenv("CONTROL") == "" {
			second.stop(killed)
		}
		s.runFor(time.Minute)
		s.startAll()
		s.rest()
		s.hasLostNoTime()
		s.clearDeadline(s.owner(0))
	})
}
