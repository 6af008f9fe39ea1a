//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

func TestAnOldTieAndAnExpiredID(t *testing.T) {
	for name, restart := range map[string]bool{"the others run on": false, "all start": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				fast, away, third := s.cast()
				s.stopAll()
				fast.setClock(40 * time.Second)
				fast.start()
				away.start()
				s.runFor(7 * time.Second)
				if os.Getenv("CONTROL") == "" {
					away.stop(killed)
				}
				fast.setClock(0)
				third.start()
				s.runFor(10 * time.Second)
				away.stop(killed)
				s.awaitOwner()
				wr := s.apply(s.owner(0))
				s.runFor(s.shape.window * 3 / 2)
				s.Equal(api.Outcome_EXPIRED, s.ask(fast, wr.copy(), wr).Outcome)
				if restart {
					s.stopAll()
				}
				away.start()
				fast.start()
				s.runFor(5 * time.Second)
				third.start()
				s.runFor(3 * time.Second)
				if outcome := s.ask(fast, wr.copy(), wr).Outcome; outcome != api.Outcome_EXPIRED {
					s.violate(OnTime, "an id that was EXPIRED is %v", outcome)
				}
			})
		})
	}
}
