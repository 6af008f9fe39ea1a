package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const partSeeds = InNewestFormat + WithParts

func TestSeedsWithParts(t *testing.T) {
	checkSeeds(t, FollowUpSeeds+partSeeds, defaultSeeds).checkReached(t, seedsToReachAll, PartMarks...)
	require.Equal(t, Run(partSeeds, nil).Digest, Run(partSeeds, nil).Digest)
}

func TestDisastersWithParts(t *testing.T) {
	checkSeeds(t, RestoredFollowUpSeeds+partSeeds, defaultSeeds/3).checkReached(t, seedsToReachAll/3, PartRestored, LockRestored)
	checkSeeds(t, RecoveredFollowUpSeeds+partSeeds, defaultSeeds*2/3)
}

func TestEveryFamilyWithParts(t *testing.T) {
	for _, family := range familiesInEveryFormat {
		checkSeeds(t, family+partSeeds, defaultSeeds/15)
		checkSeeds(t, family+Upgrading+WithParts, defaultSeeds/30)
	}
}

// A sync takes up to 2 s, so many votes come after the usual time of an attempt.
func TestAWriteWithPartsEndsOnSlowDisks(t *testing.T) {
	shape := calmShape(3)
	shape.shards, shape.format, shape.window = 2, newestFormat, 2*time.Minute
	tellOn(t, shape, func(s script) {
		s.shape.diskLatency, s.partChance = 2*time.Second, 1
		s.runFor(5 * time.Second)
		for range 12 {
			wr := s.addParts(s.stamped(s.machine(1)))
			for len(wr.request.With) == 0 {
				wr = s.addParts(s.stamped(s.machine(1)))
			}
			for tries := 0; wr.final == nil; tries++ {
				s.Less(tries, 15, "%v has no outcome", wr)
				s.NotContains(s.ask(s.machine(1), wr.copy(), wr).Reason, "could not be locked")
			}
			s.runFor(10 * time.Second) // Its releases, if it has any, are on their way.
		}
		s.shape.diskLatency = time.Millisecond
	})
}
