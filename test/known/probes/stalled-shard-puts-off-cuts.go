//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

// The owner's stopwatch leaves out some of the stalls, so its time outruns that as in a leap.
func TestKnownStalledShardPutsOffCuts(t *testing.T) {
	stall := 1300 * time.Millisecond
	if os.Getenv("CONTROL") != "" {
		stall = 700 * time.Millisecond
	}
	tell(t, 10, func(s script) {
		s.place(0, 1, 2, 3)
		s.runFor(20 * time.Second)
		began, via := s.apply(s.machine(1)).recorded.entry.times.Time, s.machine(3)
		for range 10 {
			s.machine(1).process.pause(stall)
			s.machine(2).process.pause(stall * 3 / 4)
			for end := s.now + stall + 60*time.Millisecond; s.now < end; s.runFor(50 * time.Millisecond) {
				s.submitWrite(via, s.stamped(via))
			}
		}
		for _, leap := range s.leapsAfter(began) {
			s.violate(OnTime, "a backup finds a leap of %v", time.Duration(leap.Before-leap.After)*time.Microsecond)
		}
	})
}
