//go:build race

package sim

const (
	defaultSeeds = 30
	timings      = 2
	sweepShare   = 1
)
