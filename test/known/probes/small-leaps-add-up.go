//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestLeapsInARow(t *testing.T) {
	shape := calmShape(3)
	shape.latency = 50 * time.Millisecond
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		for apart := 5 * time.Millisecond; apart < 200*time.Millisecond; apart += 5 * time.Millisecond {
			owner.leap(1800*time.Millisecond, true)
			s.runFor(apart)
			if os.Getenv("CONTROL") != "" {
				s.runFor(time.Second)
			}
			owner.leap(1800*time.Millisecond, true)
			s.runFor(2 * time.Millisecond)
			if ahead := owner.process.ahead; ahead > 3*time.Second {
				s.violate(FullWindow, "one clock has put the time of %v ahead by %v", owner, ahead)
			}
			s.runFor(time.Second)
		}
	})
}
