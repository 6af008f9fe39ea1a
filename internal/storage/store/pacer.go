package store

import "time"

// Background work that ran flat out would take a whole core from the writes for
// seconds. It rests between stints instead, as far as it has time to. Shorter
// stints would cost more: each starts with a wake-up, and on a cold processor.
const stint, rest = time.Millisecond, 3200 * time.Microsecond

// maxUrgency leaves a tenth of the time to rests.
const maxUrgency = 5

type pacer struct{ rested time.Time }

// due reports whether the stint is over.
func (p *pacer) due() bool { return time.Since(p.rested) >= stint }

// rest is halved by each step of urgency.
func (p *pacer) rest(urgency int) {
	time.Sleep(rest >> min(max(urgency, 0), maxUrgency))
	p.rested = time.Now()
}

// givesWay reports whether a merge should use up the time that it has in hand.
func (s *Store) givesWay() bool { return s.late != nil && s.late() }
