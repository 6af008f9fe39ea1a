package sim

import "testing"

// familiesInEveryFormat has a family for each part of the engine that writes or sends something of its own.
var familiesInEveryFormat = []uint64{
	0, Darkness, RealStoreSeeds, TightSeeds, FollowUpSeeds, RecoveredFollowUpSeeds, RestoredFollowUpSeeds,
	DisasterSeeds, ClockSeeds, ChangeSeeds, ForkSeeds,
}

func TestSeedsInTheNewestFormat(t *testing.T) {
	checkSeeds(t, InNewestFormat, defaultSeeds)
	others := []uint64{ExpiringSeeds, CrowdedSeeds, MixedClockSeeds, SettingSeeds, FeedSeeds, MixedSeeds, RehearsalSeeds}
	for _, family := range append(others, familiesInEveryFormat[1:]...) {
		checkSeeds(t, family+InNewestFormat, defaultSeeds/10)
	}
}

// A cluster of 1.4.0 runs in format 9 until its upgrade is finalized.
func TestSeedsInFormat9(t *testing.T) {
	checkSeeds(t, MinorityAway+InFormat9, defaultSeeds/3)
	for _, family := range append([]uint64{ImportSeeds}, familiesInEveryFormat...) {
		checkSeeds(t, family+InNewestFormat+InFormat9, defaultSeeds/10)
	}
}

func TestUpgradingSeeds(t *testing.T) {
	checkSeeds(t, Upgrading, defaultSeeds/3).checkReached(t, seedsToReachAll/3, UpgradeFinalized)
	for _, family := range familiesInEveryFormat[1:] {
		checkSeeds(t, family+Upgrading, defaultSeeds/15)
	}
}
