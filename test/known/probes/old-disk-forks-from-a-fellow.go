//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownOldDiskForksFromAFellow(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, fellow, victim := s.cast()
		bystander := s.others()[0]
		victim.backUp()
		s.cut(victim, owner, 6*time.Second)
		s.cut(victim, fellow, 1500*time.Millisecond)
		victim.restart(killed, 0)
		s.until("it takes part", func() bool { return victim.process != nil && victim.process.core.TakesPart() })
		if os.Getenv("CONTROL") == "" {
			fellow.stop(powerCut)
		}
		s.runFor(2 * time.Second)
		bystander.stop(killed)
		victim.stop(powerCut)
		s.runFor(time.Second)
		fellow.start()
		s.putBack(victim)
		victim.start()
		s.runFor(5 * time.Second)
		bystander.start()
		s.runFor(10 * time.Second)
	})
}
