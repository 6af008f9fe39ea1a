package main

import "math"

const (
	// A search has found its rate when one this much higher has failed.
	precision = 1.05
	// Two bisections bring the first step down to the precision.
	firstStep, longestStep = 1.2, 2
)

// search looks for the best passing rate in few trials. It moves from a good
// guess in growing steps until the rate is bracketed, and then bisects.
type search struct {
	rate, step float64
	// These are the best rate that passed and the lowest that failed, or 0.
	passed, failed float64
}

func newSearch(guess float64) *search { return &search{rate: guess, step: firstStep} }

func (s *search) done() bool { return s.failed > 0 && s.failed <= s.passed*precision }

// record takes the result of a trial at s.rate, and chooses the next rate.
func (s *search) record(passed bool) {
	if passed {
		s.passed = s.rate
	} else {
		s.failed = s.rate
	}
	switch {
	case s.failed == 0:
		s.rate *= s.step
	case s.passed == 0:
		s.rate /= s.step
	default:
		s.rate = math.Sqrt(s.passed * s.failed)
	}
	s.rate, s.step = math.Ceil(s.rate), min(s.step*s.step, longestStep)
}
