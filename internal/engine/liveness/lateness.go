package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// leastLateness is well under what a window lets queue on a full link.
	leastLateness = queueTime / 2
	// A link that has never been quicker than farAway leaves its data centre, so its route may change. Within one, a delay is a fault.
	farAway = 5 * time.Millisecond
	// A route has grown if its trips keep to the same length for steadyReviews. That is about half of what a verdict takes.
	steadyReviews = 8
)

// lateness is how much a link adds to every round trip, beyond what is normal for it: by a fault, or by a
// queue that never empties. Both ends see it, whichever way is bad, and whoever has filled it.
type lateness struct {
	// quickest is the best trip since the last review, or 0, and nearest the best ever.
	quickest, nearest time.Duration
	// by is 0 for a sound link.
	by time.Duration
	// heardAt is the time of the latest trip.
	heardAt time.Duration

	// grown is how much longer the route has become, which is no lateness.
	grown time.Duration
	// level is the least that the link has been late by since it was sound. steady counts the reviews near that, less the others.
	level  time.Duration
	steady int
}

func (l *lateness) note(trip, now time.Duration) {
	trip, l.heardAt = max(trip, 1), now
	l.quickest, l.nearest = min(cmp.Or(l.quickest, trip), trip), min(cmp.Or(l.nearest, trip), trip)
}

// review takes the link's window, and the rounds of both its ends. A trip may wait for two of each.
func (l *lateness) review(w *window, rounds time.Duration) {
	if l.quickest == 0 {
		return
	}
	extra := max(l.quickest-w.distance, 0)
	if extra < l.grown-lagMargin {
		l.grown = extra
	}
	l.by, l.quickest = min(extra-l.grown, timeout.Longest), 0
	if l.by < max(leastLateness, 2*(rounds+lagMargin)) {
		l.by, l.level, l.steady = 0, 0, 0
	} else if l.settles(lagMargin+l.by/10) && l.nearest >= farAway && !w.full() && w.distance+l.grown+l.level <= maxDistance {
		l.grown, l.by, l.level, l.steady = l.grown+l.level, 0, 0, 0
	}
}

// settles reports whether the link has kept to one lateness. A queue's comes and goes with the load.
func (l *lateness) settles(tolerance time.Duration) bool {
	switch {
	case l.level == 0 || l.by < l.level-tolerance:
		l.level, l.steady = l.by, 1
	case l.by <= l.level+tolerance:
		l.level, l.steady = min(l.level, l.by), l.steady+1
	case l.steady > 0:
		l.steady--
	default:
		l.level, l.steady = l.by, 1
	}
	return l.steady >= steadyReviews
}

// reviewLinks returns the lateness that over half of this node's links have, and that over half of its peers keep to
// with theirs, as of toldAt. A link may be too late for contact, and so counts while acknowledgements come at all.
func (t *Table) reviewLinks() (own, usual, toldAt time.Duration) {
	var links, theirs, told []time.Duration
	watched := 0
	for _, p := range t.peers {
		l := &p.lateness
		l.review(&p.window, t.self.pace.Round+p.pace.Round)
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
