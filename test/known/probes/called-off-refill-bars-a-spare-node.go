//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestKnownCalledOffRefillBarsASpareNode(t *testing.T) {
	tellBesideAGoneNode(t, func(s script, spare *machine) {
		if os.Getenv("CONTROL") != "" {
			s.listAsGone(spare, false)
			s.runFor(15 * time.Second)
		}
		owner, swapped, dead := s.cast()
		swap := s.replaceAndKeep(swapped, owner, dead)
		dead.stop(powerCut)
		swap()
		swapped.start()
		s.runFor(2 * timeout.Longest)
		s.insist(s.keys[0])
		spare.start()
		s.listAsGone(spare, false)
		s.place(0, owner.id, swapped.id, spare.id)
		s.until("the shard has all its copies", func() bool { return s.lacksCopies() == nil })
	})
}
