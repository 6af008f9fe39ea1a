//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownOldDiskForksFromAFellow(t *testing.T) {
	shape := calmShape(4)
	shape.shards = 2
	tellOn(t, shape, func(s script) {
		victim, fellow := s.machine(3), s.machine(4)
		s.place(0, 1, 3, 4)
		if os.Getenv("CONTROL") == "" {
			s.place(1, 1, 2, 3)
		} else {
			s.place(1, 2, 3, 4)
		}
		s.rest()
		victim.backUp()
		s.cut(victim, s.machine(1), 4*time.Second)
		s.cut(victim, s.machine(2), 4*time.Second)
		victim.restart(killed, 0)
		s.runFor(3 * time.Second)
		fellow.stop(killed)
		victim.stop(powerCut)
		s.runFor(time.Second)
		s.putBack(victim)
		victim.start()
		s.runFor(5 * time.Second)
		fellow.start()
		s.runFor(10 * time.Second)
	})
}
