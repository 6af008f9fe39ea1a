package owner

import "time"

const (
	// once.Recent reaches back between minReach and maxReach.
	minReach    = 3 * time.Second
	maxReach    = 20 * time.Second
	sweepPeriod = 2 * time.Second
)

// reach decides how far back once.Recent reaches. A first attempt that is older
// costs a search of the disk. Under overload all are old, having waited in
// their sockets, and the searches would make them older still.
type reach struct {
	swept time.Duration
	// lateness is the greatest age of a recent first attempt.
	lateness time.Duration
}

// note takes the seq back to which a first attempt had to be judged, and the cluster time.
func (r *reach) note(seq, now uint64) {
	if seq < now {
		r.lateness = max(r.lateness, time.Duration(now-seq)*time.Microsecond)
	}
}

// sweep reports whether it is time to forget clients, and how old their records must be.
func (r *reach) sweep(now time.Duration) (span time.Duration, due bool) {
	if now-r.swept < sweepPeriod {
		return 0, false
	}
	span = min(max(r.lateness*3/2, minReach), maxReach)
	r.swept, r.lateness = now, min(r.lateness, maxReach)*3/4
	return span, true
}
