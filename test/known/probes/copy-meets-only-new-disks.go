//go:build ignore

package sim

import (
	"os"
	"testing"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestKnownCopyMeetsOnlyNewDisks(t *testing.T) {
	tellFork(t, 5, stopN3, rehearseOn(1, 2, 3), func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		s.serve()
		s.place(0, 4, 5, 3)
		s.until("both have left", func() bool { return n1.process.core.Replica(0) == nil && n2.process.core.Replica(0) == nil })
		s.giveUp(n1)
		s.giveUp(n2)
		for i := 0; i < 32 && os.Getenv("CONTROL") == ""; i++ {
			s.awaitOwner()
			s.owner(0).restart(killed, 0)
			s.runFor(timeout.Longest)
		}
		s.bringBack(n3, copied, true)
		n3.start()
		s.runFor(2 * timeout.Longest)
		s.serve()
		s.giveUp(n3)
	})
}
