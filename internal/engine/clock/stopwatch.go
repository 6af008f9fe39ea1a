package clock

// drift is the part by which a sound monotonic clock may be slow, at most.
const drift = 1000

// stopwatch counts the time that half of the nodes have run through.
type stopwatch struct {
	ran int64
	// voted is the last vote on the rows' tallies, step how far our own uptime has risen in this round, and uptime what that was at the vote.
	voted, step, uptime int64
}

// bound keeps the tallies near the stopwatch, before a vote. Otherwise a fast
// clock could save time up for later, and one that was away would never catch up.
func (s *stopwatch) bound(t *table) {
	t.own.tally, s.uptime = t.own.tally+t.own.uptime-s.uptime, t.own.uptime
	for _, r := range t.rows {
		r.tally = min(max(r.tally, s.ran-t.scale*slack), s.ran+t.scale*slack)
	}
}

// run moves the stopwatch on by a round. It returns the reading with an allowance for drift, or sound clocks would seem to outrun it.
func (s *stopwatch) run() uint64 {
	s.ran, s.step = max(s.ran, min(s.voted, s.ran+s.step)), 0
	return uint64(s.ran + s.ran/drift)
}
