package audit

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	waitLimit micros = 10_000_000
	// Latency is normal while p99 is within the standard load's limit, or twice what it is in calm.
	normalFloor = 50 * time.Millisecond
	// A fault answers for the waits that begin up to this long after it was undone.
	aftermath = 15 * time.Second
)

// Waits describes clean-link writes, each measured from when it was due.
type Waits struct {
	Writes     int64         `json:"writes"`
	Unanswered int64         `json:"unanswered"`
	P50        time.Duration `json:"p50_ns"`
	P99        time.Duration `json:"p99_ns"`
	P999       time.Duration `json:"p999_ns"`
	// Longest includes the time that an unanswered write was waited for.
	Longest time.Duration `json:"longest_ns"`
	// Attempts is the mean number of sends a write.
	Attempts     float64 `json:"attempts"`
	MostAttempts int     `json:"most_attempts"`
	// Answered counts final answers that arrived in the period, on any link.
	Answered int64 `json:"answered"`
}

func (w *waits) summary() Waits {
	return Waits{
		Writes: w.count, Unanswered: w.unanswered,
		P50: w.quantile(0.5), P99: w.quantile(0.99), P999: w.quantile(0.999), Longest: w.longest.duration(),
		Attempts: float64(w.attempts) / float64(max(w.count, 1)), MostAttempts: w.mostAttempts, Answered: w.answered,
	}
}

// Between describes the writes that were due in a period or still waiting when
// it began, to the tenth of a second.
func (t *Timeline) Between(from, to time.Time) Waits {
	var sum waits
	for index, w := range t.ticks {
		if index > tickOf(to) {
			continue
		}
		if index >= tickOf(from) {
			sum.merge(w)
		} else if w.slowest != nil && w.slowest.Received.After(from) {
			earlier := *w
			earlier.answered = 0
			sum.merge(&earlier)
		}
	}
	return sum.summary()
}

// outside describes the writes of those ticks that neither a fault nor its aftermath touched.
func (t *Timeline) outside(faults []trace.Fault) Waits {
	var sum waits
	for index, w := range t.ticks {
		if w.slowest == nil {
			continue
		}
		touched := func(f trace.Fault) bool {
			return index <= tickOf(f.End.Add(aftermath)) && w.slowest.Received.After(f.Start)
		}
		if !slices.ContainsFunc(faults, touched) {
			sum.merge(w)
		}
	}
	return sum.summary()
}

// Normal returns the p99 up to which latency counts as normal.
func (t *Timeline) Normal(faults []trace.Fault) time.Duration {
	spans := spansOf(faults)
	var calm []time.Duration
	for index, w := range t.ticks {
		if start := micros(index) * tick; w.count > 0 && !spans.touch(start, start+tick) {
			calm = append(calm, min(w.quantile(0.99), waitLimit.duration()))
		}
	}
	if len(calm) == 0 {
		return normalFloor
	}
	slices.Sort(calm)
	return max(normalFloor, 2*calm[len(calm)/2])
}

// Recovery returns how long after from the last tick before to ended whose p99 was over normal.
func (t *Timeline) Recovery(from, to time.Time, normal time.Duration) time.Duration {
	var last micros
	for index, w := range t.ticks {
		if index >= tickOf(from) && index < tickOf(to) && w.quantile(0.99) > normal {
			last = max(last, micros(index+1)*tick-at(from))
		}
	}
	return last.duration()
}

// Impact is what one fault cost the clients with clean links.
type Impact struct {
	Fault trace.Fault `json:"fault"`
	// During covers the fault itself, and After the time from its end to the next fault.
	During Waits `json:"during"`
	After  Waits `json:"after"`
	// Stricken covers the time from the fault's start until latency was normal again.
	Stricken Waits `json:"stricken"`
	// NormalAfterStart is how long latency took to be normal for the rest of the
	// fault, and NormalAfterEnd how long it took again once the fault was undone.
	NormalAfterStart time.Duration `json:"normal_after_start_ns"`
	NormalAfterEnd   time.Duration `json:"normal_after_end_ns"`
}

// Longest is the longest wait from the fault's start to the next fault.
func (i *Impact) Longest() time.Duration { return max(i.During.Longest, i.After.Longest) }

// impacts takes faults in the order of their starts.
func (t *Timeline) impacts(faults []trace.Fault) []Impact {
	normal := t.Normal(faults)
	impacts := make([]Impact, len(faults))
	for i, f := range faults {
		next, struckAgain := f.End.Add(aftermath), false
		for _, later := range faults[i+1:] {
			if later.Start.After(f.End) && later.Start.Before(next) {
				next, struckAgain = later.Start, true
			}
		}
		recovery, after := t.Recovery(f.Start, f.End, normal), t.after(f.End, next, struckAgain)
		impacts[i] = Impact{
			Fault: f, During: t.Between(f.Start, f.End), After: after.Between(f.End, next),
			Stricken:         t.Between(f.Start, f.Start.Add(recovery)),
			NormalAfterStart: recovery, NormalAfterEnd: after.Recovery(f.End, next, normal),
		}
	}
	return impacts
}

// after returns the ticks from a fault's end until next. If another fault strikes
// then, it leaves out those whose writes that one may have caught.
func (t *Timeline) after(end, next time.Time, struckAgain bool) *Timeline {
	part := newTimeline()
	for index := tickOf(end) + 1; index < tickOf(next); index++ {
		if w := t.ticks[index]; w != nil && (!struckAgain || w.slowest == nil || w.slowest.Received.Before(next)) {
			part.ticks[index] = w
		}
	}
	return part
}

// checkWaits judges each tick by its slowest write. The first of an outage's
// writes waits for all of it, so the time of outages is taken off.
func (a *auditor) checkWaits(t *Timeline, faults []trace.Fault) {
	outages := spansOf(slices.DeleteFunc(slices.Clone(faults), func(f trace.Fault) bool { return !f.Outage }))
	v := &a.verdicts[BoundedWait]
	for _, index := range t.indexes() {
		w := t.ticks[index]
		if w.slowest == nil {
			continue
		}
		due, received := at(w.slowest.Due), at(w.slowest.Received)
		cases := w.count - w.unanswered // One given up on early shows nothing.
		if w.longest-outages.overlap(due, received) > waitLimit {
			a.broke(BoundedWait, shown(w.slowest), "a write waited %v", w.longest.duration())
			v.Violations += w.overLimit - 1
			cases = max(cases, w.overLimit)
		}
		v.Cases += cases
		if a.faults.touch(due, received) {
			v.AcrossFaults += cases
		}
	}
}
