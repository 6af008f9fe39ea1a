package client

import "time"

const (
	minSampleLife = 2 * time.Second
	maxSampleLife = time.Minute
	// nodesDiffer is more than two nodes' ideas of cluster time usually do.
	nodesDiffer = 100 * time.Millisecond
)

// stamper makes seqs from a sample of cluster time and the device's clock,
// which counts through sleep and is never set.
type stamper struct {
	clusterTime uint64        // in microseconds, or 0
	askedAt     time.Duration // the node read its clock between these two
	heardAt     time.Duration
	last        uint64
}

func (s *stamper) sample(clusterTime uint64, askedAt, heardAt time.Duration) {
	if clusterTime == 0 || askedAt < s.askedAt {
		return
	}
	// A slow response must not set the time back, unless it shows that we are ahead.
	if s.clusterTime != 0 && s.estimate(askedAt-nodesDiffer) <= clusterTime {
		clusterTime = max(clusterTime, s.estimate(heardAt))
	}
	s.clusterTime, s.askedAt, s.heardAt = clusterTime, askedAt, heardAt
}

// fresh reports whether a seq would be off by less than the window's grace. A
// sample ages from its request, because the response may have lain in the
// socket while the device slept.
func (s *stamper) fresh(now, window time.Duration) bool {
	life := min(max(window/15, minSampleLife), maxSampleLife)
	return s.clusterTime != 0 && now-s.askedAt <= life
}

// estimate errs behind: it ignores the response's way here, and counts 2% slow,
// since cluster time is steered by up to 1%.
func (s *stamper) estimate(now time.Duration) uint64 {
	elapsed := now - s.heardAt
	return uint64(int64(s.clusterTime) + (elapsed - elapsed/50).Microseconds())
}

func (s *stamper) next(now time.Duration) uint64 {
	s.last = max(s.last+1, s.estimate(now))
	return s.last
}
