package load

import (
	"math"
	"time"

	"github.com/parcelwise/waybill/internal/verify/load/meter"
)

const (
	// A search ends when the lowest failing rate is within searchStep of the best passing one.
	searchStep = 1.05
	maxTrials  = 16
)

// Found is the outcome of a search. It has no Best if no rate passed.
type Found struct {
	WritesPerSecond float64      `json:"writes_per_s"`
	P99             meter.Millis `json:"p99_ms"`
	Trials          []Trial      `json:"trials"`
	Best            *Result      `json:"best,omitempty"`
}

// Trial is one run of a search.
type Trial struct {
	Rate            float64      `json:"rate"`
	Passed          bool         `json:"passed"`
	WritesPerSecond float64      `json:"writes_per_s"`
	P99             meter.Millis `json:"p99_ms"`
}

// Search finds the best rate at which p99 is at or under limit. From the first
// rate it doubles or halves until one rate has passed and one has failed, and
// then bisects. A wrong answer ends it with an error.
func Search(rate float64, limit time.Duration, try func(rate float64) (*Result, error)) (*Found, error) {
	found := &Found{}
	passed, failed := 0.0, math.Inf(1)
	for len(found.Trials) < maxTrials && rate > passed && failed > passed*searchStep {
		result, err := try(rate)
		if err == nil {
			err = result.Err()
		}
		if err != nil {
			return nil, err
		}
		trial := Trial{Rate: rate, Passed: result.Passes(limit), WritesPerSecond: result.WritesPerSecond, P99: result.P99}
		found.Trials = append(found.Trials, trial)
		if trial.Passed {
			passed = rate
			found.Best, found.WritesPerSecond, found.P99 = result, result.WritesPerSecond, result.P99
		} else {
			failed = rate
		}
		rate = nextRate(passed, failed)
	}
	return found, nil
}

func nextRate(passed, failed float64) float64 {
	switch {
	case math.IsInf(failed, 1):
		return passed * 2
	case passed == 0:
		return math.Floor(failed / 2)
	default:
		return math.Round(math.Sqrt(passed * failed))
	}
}
