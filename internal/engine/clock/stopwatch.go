package clock

import "github.com/parcelwise/waybill/internal/base/timeout"

const (
	// drift is the part by which a sound monotonic clock may be slow, at most.
	drift = 1000
	// The reserve that is remembered shrinks by one part in so many of the time that passes, so late rows hardly touch it.
	forgetting = 16
)

// stopwatch counts the time that half of the nodes have run through.
type stopwatch struct {
	// step is what our own clock has run since, and would add to ran. Uptime is what ours was at the last tally.
	ran, step, uptime int64
	// voted is the last vote on the rows' tallies. It has lately been ahead by the reserve, on which the stopwatch runs while rows are late.
	voted, reserve int64
}

// tick takes a step of our own clock. It is bounded, as that clock may have stood still at an entry, and leapt afterwards.
func (s *stopwatch) tick(step int64) Moment {
	s.step = min(s.step+step, timeout.Longest.Microseconds())
	return Moment(s.most())
}

// vote keeps the tallies near the stopwatch, or a fast clock could save time up for later. Away says that we were, since the last vote.
func (s *stopwatch) vote(t *table, away bool) {
	room, tally := t.scale*slack, func(r *row) int64 { return r.tally }
	t.own.tally, s.uptime = t.own.tally+t.own.uptime-s.uptime, t.own.uptime
	if away {
		if rise := t.reached(tally) - s.voted; s.step > rise+tolerance {
			s.step = max(rise, 0)
		}
		s.reserve = room
	}
	next := s.ran + s.step
	for _, r := range t.rows {
		if r.adrift || r.tally < next-room && !t.counts(r) {
			r.tally, r.adrift = next+s.reserve, !t.counts(r)
		}
		r.tally = min(max(r.tally, next-room), next+room)
	}
	s.voted = t.reached(tally)
	s.reserve = max(s.voted-next, s.reserve-s.step/forgetting)
}

// run moves the stopwatch on by a round, and returns its reading.
func (s *stopwatch) run() uint64 {
	s.ran, s.step = max(s.ran, min(s.voted, s.ran+s.step)), 0
	return uint64(s.most())
}

// most returns the reading if the step counts in full. It allows for drift, or sound clocks would seem to outrun it.
func (s *stopwatch) most() int64 { return s.ran + s.step + (s.ran+s.step)/drift }

// A Moment is a reading of a node's stopwatch. It is below 0 if it lies before the process started.
type Moment int64

// Since returns how many µs have surely passed.
func (n Now) Since(m Moment) uint64 { return uint64(max(Moment(n.Stopwatch)-m, 0)) }
