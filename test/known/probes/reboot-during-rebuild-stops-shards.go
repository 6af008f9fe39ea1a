//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownRebootAsTheKeepersChange(t *testing.T) {
	tellOn(t, keepersShape(9), func(s script) {
		a, _, c := s.cast()
		s.lose(c)
		for _, m := range s.others()[:2] {
			s.giveUp(m)
		}
		s.until("the keepers change", func() bool { return a.layout.Keepers.Changing })
		if os.Getenv("CONTROL") != "" {
			s.runFor(20 * time.Second)
		}
		s.rebootAndServe(a)
	})
}
