//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestATieWhoseEndIsMissed(t *testing.T) {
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
		s.startAll()
		s.runFor(time.Second)
		if skip := time.Duration(away.process.core.Now().Skip.Length) * time.Microsecond; skip > time.Second {
			s.violate(OnTime, "%v allows for jumps of %v, and there was none", away, skip)
		}
	})
}
