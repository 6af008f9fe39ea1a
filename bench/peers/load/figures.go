package load

import (
	"math"
	"slices"
	"time"
)

// Figures is what a trial measured after its warm-up. Waits are in
// milliseconds from when a write was due, and infinite if it got no answer.
type Figures struct {
	// Applied is the new writes acknowledged a second.
	Applied        float64
	P50, P99, P999 float64
	// CPU is the servers' time for each applied write, in microseconds.
	CPU float64
	// Lateness is the p99 of the generator's own part of the waits.
	Lateness float64
}

// figures sums up a trial whose arrivals ended at end. If it gave up early,
// the writes that it never offered count as unanswered.
func (r *run) figures(end, cpu time.Duration) Figures {
	var waits, lateness []float64
	applied := 0.0
	for i := range r.writes {
		w := &r.writes[i]
		if w.isRepeat() {
			continue
		}
		answered := time.Duration(w.answered.Load())
		if answered > r.Warmup && answered <= end {
			applied++
		}
		if w.due < r.Warmup {
			continue
		}
		if w.sent != 0 {
			lateness = append(lateness, millis(w.sent-w.due))
		}
		if w.isAnswered() {
			waits = append(waits, millis(answered-w.due))
		} else {
			waits = append(waits, math.Inf(1))
		}
	}
	slices.Sort(waits)
	slices.Sort(lateness)
	f := Figures{P50: quantile(waits, 0.5), P99: quantile(waits, 0.99), P999: quantile(waits, 0.999), Lateness: quantile(lateness, 0.99)}
	if applied > 0 {
		f.Applied, f.CPU = applied/(end-r.Warmup).Seconds(), float64(cpu.Microseconds())/applied
	}
	return f
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

func quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return math.Inf(1)
	}
	return sorted[int(math.Ceil(q*float64(len(sorted))))-1]
}
