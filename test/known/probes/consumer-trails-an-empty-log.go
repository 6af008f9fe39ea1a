//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownConsumerTrailsAnEmptyLog(t *testing.T) {
	shape := calmShape(3)
	shape.window, shape.keepOutcomes = 4*time.Second, 30*time.Second
	shape.shards, shape.checkpointSize, shape.retainedLog = 19, 128, 0
	if os.Getenv("CONTROL") != "" {
		shape.retainedLog = roomyLog
	}
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		s.startSubscribers()
		consumer := s.subscribers[0]
		for _, key := range s.keys {
			s.probe(key)
		}
		stuck := 0
		for range 20 {
			s.runFor(1100 * time.Millisecond)
			for range 10 {
				if page := s.askForChanges(consumer, owner, 1<<20); page != nil {
					s.takePage(consumer, page)
				}
			}
			if consumer.caughtUp != s.now {
				stuck++
			}
		}
		s.Zero(stuck, "shards are stuck in %d of 20 turns, though all nodes are well", stuck)
	})
}
