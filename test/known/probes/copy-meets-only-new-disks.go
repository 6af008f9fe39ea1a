//go:build ignore

package sim

import (
	"os"
	"testing"
)

func TestKnownCopyMeetsOnlyNewDisks(t *testing.T) {
	tellFork(t, 6, stopN3, rehearseOn(1, 2, 3), func(s script, copied *world) {
		n1, n2, n3 := s.cast()
		s.moveAndWipe(4, 5, 3)
		s.destroy(n1)
		s.destroy(n2)
		if os.Getenv("CONTROL") == "" {
			s.outrun()
		}
		s.bringBack(n3, copied, true)
		n3.start()
		s.keepsItsHistory(n3)
		s.giveUp(n3)
	})
}
