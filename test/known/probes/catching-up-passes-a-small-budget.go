//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownCatchingUpPassesASmallBudget(t *testing.T) {
	shape := manyShards(30)
	shape.checkpointSize = 1 << 20
	tellOn(t, shape, func(s script) {
		s.rest()
		witness, _, laggard := s.cast()
		laggard.stop(killed)
		s.runFor(5 * time.Second)
		keys := s.keys[:shape.shards]
		if os.Getenv("CONTROL") != "" {
			keys = keys[:1]
		}
		for range 10 {
			for _, key := range keys {
				s.submitLarge(witness, key)
			}
			s.runFor(time.Second / 2)
		}
		laggard.start()
		var most int64
		end := s.now + 3*time.Second
		s.until("three seconds have passed", func() bool {
			most = max(most, laggard.disk.store.Buffered())
			return s.now > end
		})
		s.LessOrEqual(most, 3*shape.checkpointSize, "the store buffered %d checkpoints", most/shape.checkpointSize)
	})
}
