//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownCutAfterALeapWithoutALineage(t *testing.T) {
	shape := calmShape(10)
	shape.shards, shape.window = 2, 5*time.Minute
	tellOn(t, shape, func(s script) {
		s.place(0, 1, 2, 3)
		s.place(1, 3, 4, 5)
		s.runFor(time.Second)
		s.rest()
		first := s.stamped(s.machine(1))
		s.machine(1).leap(2600*time.Millisecond, false)
		s.machine(2).leap(2600*time.Millisecond, false)
		told := s.response(s.submitWrite(s.machine(1), first)).Now

		c := s.newClient()
		c.offset = int64(told) - s.now.Microseconds()
		second := c.draft(s.keys[1])
		second.request.Lineage = ""
		if os.Getenv("CONTROL") != "" {
			second.request.Lineage = s.layout().LineageName().String()
		}
		s.response(s.submitWrite(s.machine(3), second))
		if second.recorded.entry.times.Time < first.recorded.entry.times.Time {
			s.violate(WholeCuts, "%v is logged before %v, whose answer it followed", second, first)
		}
	})
}
