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
		if outcome := s.ask(late, wr.copy(), wr).Outcome; outcome != api.Outcome_APPLIED {
			s.violate(FullWindow, "an id is %v after 20 s of its window of %v", outcome, s.shape.window)
		}
	})
}
