package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Each of these takes as long as ten or twenty others.
const realStoreSeeds = defaultSeeds / 5

func TestRealStoreSeeds(t *testing.T) {
	sum := &tally{reached: make(map[Mark]int)}
	runSeeds(RealStoreSeeds, realStoreSeeds, func(seed uint64, result Result) bool {
		if result.Failure != nil {
			t.Errorf("-seed %d: %v", seed, result.Failure)
		}
		return sum.add(result)
	})
	for _, mark := range storeMarks {
		// A script has the rarest.
		if defaultSeeds >= seedsToReachAll && mark != ShardLost && sum.reached[mark] == 0 {
			t.Errorf("no seed reached this: %s", mark)
		}
	}
}

func TestRealStoreSeedsReplayExactly(t *testing.T) {
	runSeeds(RealStoreSeeds, *seedCount/30, func(seed uint64, first Result) bool {
		second := Run(seed, nil)
		assert.Equal(t, first.Digest, second.Digest, "seed %d", seed)
		assert.Equal(t, first.Reached, second.Reached, "seed %d", seed)
		return true
	})
}

// Seeds seldom cut a start at the one step where Pebble has named a manifest and not yet synced the directory.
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
