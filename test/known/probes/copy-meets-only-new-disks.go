//go:build ignore

package sim

import (
	"os"
	"testing"
)

func TestKnownCopyMeetsOnlyNewDisks(t *testing.T) {
	meetNewerMember(t, func(s script) {
		s.giveUp(s.machine(1))
		if os.Getenv("CONTROL") == "" {
			s.machine(2).stop(killed)
		}
	})
}
