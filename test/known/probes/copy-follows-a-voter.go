//go:build ignore

package sim

import (
	"os"
	"testing"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestKnownCopyFollowsAVoter(t *testing.T) {
	tellFork(t, 4, stopN3, rehearseOn(2, 3), func(s script, copied *world) {
		n3 := s.machine(3)
		s.moveAndWipe(1, 4, 3)
		if os.Getenv("CONTROL") == "" {
			s.outrun()
		}
		s.bringBack(n3, copied, true)
		n3.start()
		s.runFor(2 * timeout.Longest)
		s.serve()
		if leader, _ := n3.process.core.Replica(0).Leader(); leader != 0 {
			s.violate(SameEntries, "n3 follows the real owner with a copy's log")
		}
		s.giveUp(n3)
	})
}
