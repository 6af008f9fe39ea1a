package liveness

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// leastLateness is well under what a window lets queue on a full link.
const leastLateness = queueTime / 2

// lateness is how much a link adds to every round trip, beyond what it used to take: by a longer route, or by a
// queue that never empties. Both ends see it, whichever way is bad, and whoever has filled it.
type lateness struct {
	// quickest is the best trip since the last review, or 0.
	quickest time.Duration
	// by is 0 for a sound link.
	by time.Duration
	// heardAt is the time of the latest trip.
	heardAt time.Duration
}

func (l *lateness) note(trip, now time.Duration) {
	l.heardAt = now
	if l.quickest == 0 || trip < l.quickest {
		l.quickest = max(trip, 1)
	}
}

// review takes the link's usual round trip, and the rounds of both its ends. A trip may wait for two of each.
func (l *lateness) review(distance, rounds time.Duration) {
	if l.quickest == 0 {
		return
	}
	l.by, l.quickest = min(l.quickest-distance, timeout.Longest), 0
	if l.by < max(leastLateness, 2*(rounds+lagMargin)) {
		l.by = 0
	}
}

// reviewLinks returns the lateness that over half of this node's links have, and that over half of its peers keep to
// with theirs, as of toldAt. A link may be too late for contact, and so counts while acknowledgements come at all.
func (t *Table) reviewLinks() (own, usual, toldAt time.Duration) {
	var links, theirs, told []time.Duration
	watched := 0
	for _, p := range t.peers {
		l := &p.lateness
		l.review(p.window.distance, t.self.pace.Round+p.pace.Round)
		if !p.watched {
			continue
		}
		if watched++; p.inContact || l.by > 0 && t.now < l.heardAt+timeout.Longest {
			links, theirs = append(links, l.by), append(theirs, p.pace.Link)
			told = append(told, p.theirSent+p.window.lag)
		}
	}
	if len(links) == 0 {
		return 0, 0, 0
	}
	slices.Sort(links)
	slices.Sort(theirs)
	slices.Sort(told)
	own, toldAt = links[(len(links)-1)/2], told[(len(told)-1)/2]
	if len(theirs) <= watched/2 {
		return own, own, toldAt // Too few are left to tell whose fault it is.
	}
	return own, theirs[watched/2], toldAt
}
