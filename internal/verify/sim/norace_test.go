//go:build !race

package sim

import "github.com/parcelwise/waybill/internal/verify/effort"

var (
	// defaultSeeds is how many seeds the larger families run.
	defaultSeeds = effort.Of[uint64](30, seedsToReachAll)
	// timings is how many times each script is played.
	timings = effort.Of[uint64](3, 24)
	// sweepShare bounds the scenarios under load.
	sweepShare = effort.Of(3, 100)
	// mendedShare does so for those that once missed a limit.
	mendedShare = effort.Of(1, 100)
)
