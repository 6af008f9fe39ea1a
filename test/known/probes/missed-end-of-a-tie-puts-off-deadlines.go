//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestATieWhoseEndIsMissed(t *testing.T) {
	for name, restart := range map[string]bool{"the others run on": false, "all start": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				fast, away, third := s.cast()
				s.stopAll()
				fast.setClock(10 * time.Second)
				fast.start()
				away.start()
				s.runFor(7 * time.Second)
				if os.Getenv("CONTROL") == "" {
					away.stop(killed)
				}
				fast.setClock(0)
				third.start()
				s.runFor(20 * time.Second)
				allowed := time.Second
				if restart {
					allowed += timeError     // The time on a disk is that old.
					s.runFor(s.shape.window) // The gap of the first start is then over.
					s.stopAll()
				}
				s.startAll()
				s.runFor(time.Second)
				s.until("it has the time", away.process.hasSoundTime)
				if skip := time.Duration(away.process.core.Now().Skip.Length) * time.Microsecond; skip > allowed {
					s.violate(OnTime, "%v allows for jumps of %v, and there was none", away, skip)
				}
			})
		})
	}
}
