package once

import (
	"time"

	"github.com/parcelwise/waybill/internal/model/entry"
)

// A shard's time follows cluster time, which may be wrong. Two things trail it, and each leaves out what it must not count:
//
//   - The horizon leaves out jumps, by which cluster time was put right under a running owner. An outage counts, as ids age in it.
//     To pass an id destroys nothing, and its result can still be had.
//   - The odometer leaves out all that outran the owner's stopwatch, outages too. It alone ends records and drops outcomes.

// slack is how far, in µs, the time may outrun the stopwatch before that is skipped. Nodes' times differ by less.
const slack = 1_000_000

// Policy says how long ids and their outcomes last. KeepOutcomes may differ from one step to the next, as it
// can be changed, and owners hear of that at different times. Only what they log counts.
type Policy struct {
	Window       time.Duration
	KeepOutcomes time.Duration
}

// Grace is how far a client's idea of cluster time may be off, either way.
func (p Policy) Grace() uint64 {
	return uint64(p.Window.Microseconds()) / 15
}

// spans returns how far the horizon and KeptFrom trail the time, as a rule. The second allows for all that the odometer may gain.
func (p Policy) spans() (window, kept uint64) {
	window, kept = uint64(p.Window.Microseconds()), uint64(p.KeepOutcomes.Microseconds())
	return window + window/15, max(window, kept+kept/500+slack) + window/15
}

// A Step is what an owner's node has seen since it got the shard's last entry, in µs.
type Step struct {
	// Now is cluster time. Ran is how far the stopwatch has run, and Jumped how far the time has jumped in this ownership.
	Now, Ran, Jumped uint64
	// These are for times from below format 5: the node had reached a time by its upgrade, of which so much may not have passed.
	Reached, Owed uint64
}

// Advance moves a shard's times on by a step. None goes back, whatever the clock or the policy was before.
func (p Policy) Advance(t *entry.Times, s *Step) {
	window, kept := p.spans()
	if t.Horizon == 0 {
		// The shard has never had an entry.
		t.Time, t.Unmetered = max(t.Time, s.Now), false
		t.Horizon, t.KeptFrom = minus(t.Time, window), minus(t.Time, kept)
	}
	step, ran, owed := minus(s.Now, t.Time), s.Ran, uint64(0)
	if t.Unmetered {
		// An idle shard logged no time then, so the node's word stands for it.
		ran, owed, t.Unmetered = ran+minus(s.Reached, t.Time), min(s.Owed, t.Odometer()), false
		t.Horizon = max(t.Horizon, minus(t.Time, window))
	}
	excess, skip := minus(uint64(t.Excess)+step, ran), uint64(0)
	if excess > slack {
		skip = min(excess, step)
	}
	t.Time, t.Skipped, t.Excess = t.Time+step, t.Skipped+skip+owed, uint32(excess-skip)

	t.Horizon = trail(t.Horizon, &t.HorizonGap, t.Time, minus(step, s.Jumped), window)
	keep(t, step, minus(step, skip+owed), kept)
	if t.Fence <= t.KeptFrom {
		t.Fence, t.Lost = 0, 0
	}
}

// trail moves an edge on by the time that has counted. If that leaves it more than its span behind, the difference is a gap,
// whose ids are all taken to be as young as its end. One gap is remembered, and any later ones become the next when it is leapt.
// Were the first replaced, frequent gaps would keep the edge from ever arriving.
func trail(at uint64, gap *entry.Gap, time, counted, span uint64) uint64 {
	next, due := at+counted, minus(time, span)
	if gap.To != 0 && next >= gap.From {
		next, *gap = next+gap.To-gap.From, entry.Gap{}
	}
	if next = max(at, min(next, due)); next < due && gap.To == 0 {
		*gap = entry.Gap{From: next + span, To: time}
	}
	return next
}

// Resume moves the times of restored or recovered data up to the present, as after an outage.
func Resume(t *entry.Times, now uint64) {
	outage := minus(now, t.Time)
	if t.Time += outage; t.Horizon != 0 {
		t.Horizon, t.Skipped = t.Horizon+outage, t.Skipped+outage
		if t.KeptGap.To != 0 {
			t.LaterGaps += outage
		} else if outage > 0 && !t.Unmetered {
			t.KeptGap = entry.Gap{From: t.Time - outage, To: t.Time}
		}
	}
}

// IsYoung reports whether an id is in its window, or would be by the odometer. Its record is then kept.
func (p Policy) IsYoung(seq uint64, t *entry.Times) bool {
	if seq >= t.Horizon {
		return true
	}
	window, kept := p.spans()
	return seq >= t.KeptFrom+minus(min(kept, keptFor(t)), window)
}
