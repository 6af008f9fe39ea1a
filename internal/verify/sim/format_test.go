package sim

import "testing"

// familiesInEveryFormat has a family for each part of the engine that writes or sends something of its own.
var familiesInEveryFormat = []uint64{
	0, Darkness, RealStoreSeeds, TightSeeds, FollowUpSeeds, RecoveredFollowUpSeeds, RestoredFollowUpSeeds,
	DisasterSeeds, ClockSeeds, ChangeSeeds, ForkSeeds,
}

func TestSeedsInTheNewestFormat(t *testing.T) {
	for _, family := range familiesInEveryFormat {
		checkSeeds(t, family+InNewestFormat, defaultSeeds/15)
	}
}

func TestUpgradingSeeds(t *testing.T) {
	checkSeeds(t, Upgrading, defaultSeeds/3).checkReached(t, seedsToReachAll/3, UpgradeFinalized)
	for _, family := range familiesInEveryFormat[1:] {
		checkSeeds(t, family+Upgrading, defaultSeeds/15)
	}
}
