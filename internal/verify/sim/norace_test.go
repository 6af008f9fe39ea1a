//go:build !race

package sim

const (
	defaultSeeds = 300
	// timings is how many times each script is played.
	timings = 24
	// sweepShare bounds the scenarios under load.
	sweepShare = 100
)
