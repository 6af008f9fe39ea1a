package sim

import (
	"testing"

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
