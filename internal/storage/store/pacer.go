package store

import "time"

// Background work that ran flat out would take a whole core from the writes
// for seconds. It rests between stints instead, as far as it has time to.
const stint, rest = 300 * time.Microsecond, time.Millisecond

// maxUrgency makes stints of about 10 ms.
const maxUrgency = 5

type pacer struct{ rested time.Time }

// due reports whether the stint is over. Each step of urgency doubles its length.
func (p *pacer) due(urgency int) bool {
	return time.Since(p.rested) >= stint<<min(max(urgency, 0), maxUrgency)
}

func (p *pacer) rest() {
	time.Sleep(rest)
	p.rested = time.Now()
}
