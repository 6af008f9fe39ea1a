//go:build race

package sim

const (
	defaultSeeds = 30
	timings      = 2
)
