package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node that lacks one entry on every shard is needed for their majorities.
// Rounds are slow on a busy machine, so each must serve many of those shards.
func TestManyShardsCatchUpInFewRounds(t *testing.T) {
	t.Parallel()
	shape := calmShape(3)
	shape.shards, shape.pace = 512, 20*time.Millisecond
	shape.segmentSize, shape.checkpointSize, shape.retainedLog = 1<<20, 64<<20, 64<<20
	result := newWorld(shape, newDice(1), nil).play(func(w *world) {
		s := script{world: w, Assertions: require.New(t)}
		s.runFor(2 * time.Second)
		s.rest()
		witness, lost, laggard := s.cast()
		laggard.stop(killed)
		s.runFor(time.Second)
		for _, key := range s.keys[:shape.shards] {
			c := s.newClient()
			c.offset = int64(witness.process.clusterTime()) - s.now.Microseconds()
			s.submitWrite(witness, c.draft(key))
		}
		s.runFor(time.Second)
		lost.stop(killed)
		laggard.start()
		began := s.now
		s.until("the laggard has caught up", func() bool { return laggard.process.core.Ready() == nil })
		// It waits a second for the lost node to answer. Four shards a round would need over two more.
		s.Less(s.now-began, 3*time.Second)
		lost.start()
		s.settle()
	})
	require.Nil(t, result.Failure)
}
