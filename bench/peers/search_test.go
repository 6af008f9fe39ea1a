package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSearchNeedsFewTrials(t *testing.T) {
	for best, allowed := range map[float64]int{20_000: 9, 60_000: 6, 90_000: 4, 110_000: 4, 160_000: 6, 300_000: 8} {
		s, trials := newSearch(100_000), 0
		for ; !s.done() && trials < 20; trials++ {
			s.record(s.rate <= best)
		}
		assert.LessOrEqual(t, trials, allowed, "best %v", best)
		assert.InEpsilon(t, best, s.passed, 0.05)
	}
}
