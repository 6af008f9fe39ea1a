//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownColdStartOnFastClocks(t *testing.T) {
	how := powerCut
	if os.Getenv("CONTROL") != "" {
		how = killed
	}
	tellInFormat10(t, func(s script) {
		owner, _, _ := s.cast()
		young := s.apply(owner)
		for _, m := range s.machines {
			m.stop(how)
			m.setClock(24 * time.Hour)
		}
		s.runFor(3 * time.Second)
		s.startAll()
		s.rest()
		s.keepsItsWindow(owner, young)
	})
}
