//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

// The restarted owner no longer knows that its entry has yet to commit.
func TestKnownDeadlineCountsFromTheDecision(t *testing.T) {
	tell(t, 7, func(s script) {
		owner, first, second := s.cast()
		wr := s.stampedFor(owner, 20*time.Second)
		s.isolate(first, 15*time.Second)
		s.isolate(second, 30*time.Second)
		s.submit(owner, wr.copy(), wr, nil)
		s.runFor(2 * time.Second)
		if os.Getenv("CONTROL") == "" {
			owner.restart(killed, time.Second)
		}
		s.runFor(13 * time.Second)
		s.livesOnceApplied(owner, 20*time.Second)
	})
}
