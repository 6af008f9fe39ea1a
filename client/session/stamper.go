package session

import (
	"math/rand/v2"
	"time"
)

const (
	// SuffixSize is what an identity adds to a name and a slash, in base-32 digits: 60 random bits.
	SuffixSize = 12

	// minSampleLife lets a client on a slow link work with a very short window.
	minSampleLife = 2 * time.Second
	// longestWait is how long a write may wait for cluster time to reach its seq.
	longestWait = 10 * time.Second
	// nodesDiffer is more than two nodes' ideas of cluster time usually do.
	nodesDiffer = 100 * time.Millisecond

	// firstEra leaves room below it for the identities of earlier runs.
	firstEra = 1 << 32
)

// stamper makes ids from a sample of cluster time and the device's clock.
type stamper struct {
	name     string
	rand     *rand.Rand
	identity string
	lineage  string // of all the identity's ids
	last     uint64 // the identity's highest seq
	followed uint64 // the latest time of an answer, which a new identity keeps above too

	// era is the identity's, and eras has those of the others that the session has met.
	era  uint64
	eras map[string]uint64

	window      time.Duration
	clusterTime uint64        // in microseconds, or 0
	askedAt     time.Duration // the node read its clock between these two
	heardAt     time.Duration
	doubted     bool // until the next sample
}

func newStamper(name string, random *rand.Rand) stamper {
	s := stamper{name: name, rand: random, era: firstEra, eras: map[string]uint64{}}
	s.newIdentity()
	return s
}

func (s *stamper) newIdentity() {
	const digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	var suffix [SuffixSize]byte
	for i := range suffix {
		suffix[i] = digits[s.rand.IntN(len(digits))]
	}
	s.identity, s.last = s.name+"/"+string(suffix[:]), s.followed
	s.era++
	s.eras[s.identity] = s.era
}

// eraOf takes the identities of the program's earlier runs to be in the order in which it first names them.
func (s *stamper) eraOf(identity string) uint64 {
	if s.eras[identity] == 0 {
		s.eras[identity] = uint64(len(s.eras))
	}
	return s.eras[identity]
}

// takeLineage draws a new identity after a recovery or a restore, since `after` must not name an id of another lineage.
func (s *stamper) takeLineage(lineage string) {
	if lineage == "" || lineage == s.lineage {
		return
	}
	if s.lineage != "" {
		s.newIdentity()
	}
	s.lineage = lineage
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
	s.doubted = false
	if s.farAhead(s.followed, heardAt) {
		s.followed = 0
	}
	// An identity's seqs must rise, or a new write could be taken for a retry. So it cannot follow the time back.
	if s.overshot(s.last, heardAt) {
		s.newIdentity()
	}
}

// follow keeps later seqs above the time of an answer, also if the next sample is from a node that
// is behind. That is how a cut of a backup knows the order of this client's writes to different shards.
func (s *stamper) follow(answeredAt uint64, now time.Duration) {
	if !s.farAhead(answeredAt, now) {
		s.last, s.followed = max(s.last, answeredAt), max(s.followed, answeredAt)
	}
}

// grace is how far from cluster time an owner lets a seq be.
func (s *stamper) grace() time.Duration { return s.window / 15 }

// farAhead reports whether owners will refuse seq for longer than a write should wait.
func (s *stamper) farAhead(seq uint64, now time.Duration) bool {
	return seq > s.estimate(now)+uint64((s.grace()+longestWait).Microseconds())
}

// overshot reports whether they may, and a new seq would fare better. While two nodes are unheard, owners give no grace.
func (s *stamper) overshot(seq uint64, now time.Duration) bool {
	return s.farAhead(seq, now) || seq > max(s.estimate(now), s.followed)+uint64(longestWait.Microseconds())
}

// refusedForLong judges a seq that got CLOCK_AHEAD. If it was well within the grace, its owner gives none.
func (s *stamper) refusedForLong(seq, refusedAt uint64, now time.Duration) bool {
	graceless := seq+uint64(time.Second.Microseconds()) < refusedAt+uint64(s.grace().Microseconds())
	return s.farAhead(seq, now) || graceless && s.overshot(seq, now)
}

// fresh reports whether a seq would be near enough to cluster time, which by default is so for a little over a minute.
//
// It must be behind by less than the grace. The response may have lain in the socket while the device slept, so its
// whole round trip counts. Then an estimate loses up to 3%. And it must not be far ahead, though cluster time
// may have stood still since, in an outage that ended on slow clocks: nothing can cancel such an id.
func (s *stamper) fresh(now time.Duration) bool {
	age := now - s.heardAt
	near := s.heardAt-s.askedAt+age*3/100 <= s.grace() && age <= s.grace()+longestWait/2
	return s.clusterTime != 0 && !s.doubted && (near || now-s.askedAt <= minSampleLife)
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
