//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestClocksThatWereSlowBySeconds(t *testing.T) {
	slow := -2500 * time.Millisecond
	if os.Getenv("CONTROL") != "" {
		slow = 0
	}
	tell(t, 3, func(s script) {
		m, _, _ := s.cast()
		s.stopAll()
		s.runFor(25 * time.Second)
		s.restartAllOn(slow)
		wr := s.applyFor(m, 30*time.Second)
		s.runFor(2 * time.Second)
		for _, m := range s.machines {
			m.setClock(0)
		}
		s.runFor(3 * time.Second)
		s.restartAllOn(0)
		s.runFor(wr.stamp.sent + 29*time.Second - s.now)
		if s.read(m).GetNotFound() != nil {
			s.violate(OnTime, "a record is gone after 29 s of its 30")
		}
		s.runFor(3 * time.Second)
	})
}
