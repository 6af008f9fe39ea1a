package sim

import "testing"

func TestStrictSeeds(t *testing.T) {
	checkSeeds(t, StrictSeeds, defaultSeeds/10).checkReached(t, seedsToReachAll/10, ChainBroken)
	checkSeeds(t, RecoveredFollowUpSeeds+StrictSeeds, defaultSeeds/5).checkReached(t, seedsToReachAll/5, NoTraceLeft)
}
