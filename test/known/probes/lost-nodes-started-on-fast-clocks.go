//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

func TestKnownLostNodesStartedOnFastClocks(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, other, survivor := s.cast()
		survivor.stop(killed)
		lost := []*machine{owner, other}
		for _, m := range lost {
			if m.stop(killed); os.Getenv("CONTROL") == "" {
				m.setClock(time.Minute)
			}
			m.start()
		}
		s.runFor(10 * time.Second)
		late := s.cancelWithoutLineage(owner)
		for _, m := range lost {
			m.setClock(0)
		}
		s.recoverAndWait(survivor)
		s.Equal(api.Outcome_EXPIRED, s.ask(survivor, late.copy(), late).Outcome)
	})
}
