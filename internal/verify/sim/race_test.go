//go:build race

package sim

// The race detector makes a run ten times slower, and has little to find on one goroutine.
const (
	defaultSeeds uint64 = 30
	timings      uint64 = 2
	sweepShare          = 1
	mendedShare         = 1
)
