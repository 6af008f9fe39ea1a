//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownConsumerTrailsAnEmptyLog(t *testing.T) {
	const pages = 20_000
	shape := calmShape(3)
	shape.window, shape.keepOutcomes = 4*time.Second, 30*time.Second
	shape.shards, shape.checkpointSize, shape.retainedLog = 19, 128, 0
	if os.Getenv("CONTROL") != "" {
		shape.retainedLog = roomyLog
	}
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		s.calm = true // No query between nodes is lost.
		s.startSubscribers()
		consumer := s.subscribers[0]
		for _, key := range s.keys {
			s.probe(key)
		}
		stuck, behind, start := 0, 0, s.now
		for range pages {
			if page := s.askForChanges(consumer, owner, 1<<20); page != nil {
				s.takePage(consumer, page)
				stuck += min(len(page.Stuck), 1)
			}
			if s.now-max(consumer.caughtUp, start) >= 10*time.Millisecond {
				behind++
			}
			s.runFor(time.Millisecond)
		}
		s.Zero(stuck, "shards are stuck in %d of %d pages, though all nodes are well", stuck, pages)
		s.Zero(behind, "shards are stuck without being listed: %d times, ten requests in a row did not catch up", behind)
	})
}
