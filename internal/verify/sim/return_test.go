package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestANodeThatWasCutOffGetsItsShardsGraduallyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	shape := manyShards(300)
	result := newWorld(shape, newDice(1), nil).play(func(w *world) {
		s := script{world: w, Assertions: require.New(t)}
		s.runFor(2 * time.Second)
		s.rest()
		witness, _, away := s.cast()
		owned := func() int { return len(away.process.core.Report().Owned) }
		share := owned()
		s.isolate(away, 25*time.Second)
		s.runFor(20 * time.Second)
		for _, key := range s.keys[:shape.shards] {
			s.submit(witness, recordRequest(key), nil, nil)
		}
		s.runFor(4 * time.Second)
		// What it lacks takes one owner so long to read.
		witness.workDelay = 5 * time.Second
		s.runFor(5 * time.Second)
		s.Error(away.process.core.Ready())
		if owned() > 0 {
			s.violate(Liveness, "%v owns %d shards before it has caught up", away, owned())
		}
		witness.workDelay = 0
		s.timeToCatchUp(away)
		for range timeout.Return(shape.shards)/time.Second + 1 {
			before := owned()
			if s.runFor(time.Second); owned()-before > share/2 {
				s.violate(Liveness, "%v got %d of its %d shards in a second", away, owned()-before, share)
			}
		}
		s.Equal(share, owned())
		s.settle()
	})
	require.Nil(t, result.Failure, "timing 1: %v", result.Failure)
}
