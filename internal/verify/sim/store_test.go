package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Each of these seeds takes as long as ten or twenty others.
func TestRealStoreSeeds(t *testing.T) {
	// A script has the rarest mark.
	marks := slices.DeleteFunc(slices.Clone(storeMarks), func(mark Mark) bool { return mark == ShardLost })
	checkSeeds(t, RealStoreSeeds, defaultSeeds/5).checkReached(t, seedsToReachAll/5, marks...)
}

func TestRealStoreSeedsWithEventFiles(t *testing.T) {
	seeds := defaultSeeds / 5
	checkSeeds(t, RealStoreSeeds+InNewestFormat+1000, seeds).checkReached(t, seedsToReachAll/5, EventFilesMerged, MergeTookSteps, EventFilesSwept, EventFilePatched, TextsLent)
}

func TestRealStoreSeedsWithSharedCheckpoints(t *testing.T) {
	checkSeeds(t, RealStoreSeeds+InNewestFormat+WithSharedCheckpoints, defaultSeeds/10).checkReached(t, seedsToReachAll/10, CheckpointLagged)
}

func TestRealStoreSeedsReplayExactly(t *testing.T) {
	runSeeds(RealStoreSeeds, *seedCount/30, func(seed uint64, first Result) bool {
		second := Run(seed, nil)
		assert.Equal(t, first.Digest, second.Digest, "seed %d", seed)
		assert.Equal(t, first.Reached, second.Reached, "seed %d", seed)
		return true
	})
}

// Seeds seldom cut a start at the one step where the store has renamed its manifest and not yet synced the directory.
func TestPowerFailsAtEachStepOfAStoresStart(t *testing.T) {
	shape := calmShape(3)
	shape.store = &storeShape{pack: 256, fanIn: 8, cacheSize: 1, tidyGap: time.Second}
	tellOn(t, shape, func(s script) {
		owner, follower, _ := s.cast()
		s.apply(owner)
		for step := range 60 {
			follower.stop(powerCut)
			follower.disk.storeFuse = storeFuse{left: 1 + step%20}
			follower.start()
		}
	})
}
