//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

func TestAJumpThatIsMadeLate(t *testing.T) {
	const apart = 15 * time.Second
	tell(t, 3, func(s script) {
		_, _, third := s.cast()
		_, slow, late := s.applyBehind(40 * time.Second)
		if os.Getenv("CONTROL") == "" {
			for _, m := range []*machine{slow, third} {
				s.cut(m, late, apart)
				s.cut(late, m, apart)
			}
		}
		third.start()
		slow.setClock(0)
		s.runFor(apart - time.Second)
		wr := s.stamped(late)
		s.runFor(20 * time.Second)
		if s.ask(late, wr.copy(), wr).Outcome == api.Outcome_EXPIRED {
			s.violate(FullWindow, "an id is EXPIRED after 20 s of its window of %v", s.shape.window)
		}
	})
}
