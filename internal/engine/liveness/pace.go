package liveness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// smoothing is about how many heartbeats a measurement counts for.
const smoothing = 4

// Pace is how quick a node is.
type Pace struct {
	// Round is how long work waits for its processors, and Sync how much longer for its disk.
	Round, Sync time.Duration
	// Link is how late most of its links are. One bad link says nothing about either of its ends.
	Link time.Duration
	// Work is how many calls its owners serve from one heartbeat to the next. A large one counts as several.
	Work uint64
	// Taken is the percentage of its processors that goes to other programs, or to a virtual machine's host.
	Taken uint64
	// Overloaded is admission's word. Peers are not told.
	Overloaded bool
	// Prolonged is how much longer admission makes a full round, to work off a queue. Peers are not told of that either.
	Prolonged time.Duration
}

// delay is what logging something takes: a round to write it, the sync, and a round to act on that.
func (p Pace) delay() time.Duration { return 2*p.Round + p.Sync }

func (p Pace) doesMoreThan(other Pace) bool { return p.Work > other.Work+other.Work/10 }

// loadExplainsLag reports whether load alone could make p's rounds lag. The less time the nodes have to spare, the less load that takes.
func (p Pace) loadExplainsLag(other Pace) bool {
	switch alike := p.Round < swampFactor*other.Round; {
	case alike && other.Round >= busyRound:
		return p.Work >= other.Work
	case alike && p.Overloaded:
		return p.doesMoreThan(other)
	}
	// A count of calls varies by about its square root.
	return p.Work > other.Work+other.Work/4+uint64(math.Sqrt(float64(other.Work)))
}

// meter sums up the rounds between two heartbeats: their longest waits, and all their work.
type meter struct {
	since time.Duration
	Pace
	smoothed Pace
	// work is smoothed.Work with its fraction, without which a light load would pass for none.
	work float64
}

// others is how the watched nodes would do without this one.
type others struct {
	// able is set if over half of them are live. Over half then keep to the pace.
	able bool
	// someSlow is set if a live one has given its shards away.
	someSlow bool
	// alone is set if none is in contact.
	alone bool
	// toldAt is when, by our clock, over half of them last sent word of their links.
	toldAt time.Duration
	Pace
}

// measure takes a round's figures. Its Sync is the whole wait, rounds included.
func (t *Table) measure(round Pace) {
	m := &t.meter
	m.Round, m.Sync, m.Work = max(m.Round, round.Round), max(m.Sync, round.Sync), m.Work+round.Work
	if elapsed := t.now - m.since; elapsed >= timeout.Heartbeat {
		m.work = smooth(m.work, float64(m.Work)*float64(timeout.Heartbeat)/float64(elapsed))
		m.Sync = max(m.Sync-2*m.Round, 0)
		link, usual, toldAt := t.reviewLinks()
		m.smoothed = Pace{
			Link:  max(smooth(m.smoothed.Link, link), link), // The news is as late as the links, and must come before a verdict.
			Round: smooth(m.smoothed.Round, min(m.Round, timeout.Longest)),
			Sync:  smooth(m.smoothed.Sync, min(m.Sync, timeout.Longest)),
			Work:  uint64(math.Round(m.work)),
			Taken: round.Taken,
		}
		t.review()
		t.others.Link, t.others.toldAt, t.others.alone = usual, toldAt, t.alone
		own := Pace{Round: m.Round, Sync: m.Sync, Link: link, Work: m.smoothed.Work, Taken: round.Taken, Overloaded: round.Overloaded, Prolonged: round.Prolonged}
		span := min(elapsed, timeout.Contact/timeout.Multiple)
		t.outlier.judge(t.now, span, own, t.self.condition, t.others)
		t.remote.judge(t.now, span, own, t.others)
		t.reviewReach(span)
		m.since, m.Pace = t.now, Pace{}
	}
	// Disks that stop together must learn of each other before any gives up.
	t.self.pace = m.smoothed
	t.self.pace.Sync = max(m.smoothed.Sync, round.Sync-2*max(m.Round, m.smoothed.Round))
}

func smooth[T time.Duration | float64](mean, next T) T {
	return (mean*(smoothing-1) + next) / smoothing
}

// contactFall is the most by which one review shortens the time-out while links are later than queueTime.
const contactFall = timeout.Heartbeat / 10

// review works out what a majority takes, with this node and without it.
func (t *Table) review() {
	var watched int
	var someSlow bool
	var slowest time.Duration
	var spare []time.Duration
	var live []Pace
	for _, p := range t.peers {
		if p.watched {
			watched, slowest = watched+1, max(slowest, p.trip)
		}
		if p.watched && p.live {
			live, someSlow = append(live, p.pace), someSlow || p.condition.Slow
			if p.condition.Ready {
				spare = append(spare, p.trip)
			}
		}
		p.trip = smooth(p.trip, 0)
	}

	// With nodes to spare, a late one is left behind. With none, or with their links full too, that would help nobody.
	if needed := (watched + 1) / 2; needed > 0 && len(spare) >= needed && !t.LinksLate() {
		slices.Sort(spare)
		slowest = spare[needed-1]
	}
	// A full link's trips vary by much, as a large message goes whole.
	contact := timeout.Scaled(timeout.Contact, slowest+t.meter.smoothed.Link)
	if t.meter.smoothed.Link > queueTime {
		// Bursts come seconds apart, and while one is on the link no trip ends that could tell of it. Quicker links are promised a quick failover.
		contact = max(contact, t.contact-contactFall)
	}
	t.trip, t.contact = slowest, contact

	t.others = others{able: 2*len(live) > watched, someSlow: someSlow}
	if t.others.able {
		slices.SortFunc(live, func(a, b Pace) int { return cmp.Compare(a.Work, b.Work) })
		work := live[watched/2].Work
		slices.SortFunc(live, func(a, b Pace) int { return cmp.Compare(a.Taken, b.Taken) })
		taken := live[watched/2].Taken
		slices.SortFunc(live, func(a, b Pace) int { return cmp.Compare(a.delay(), b.delay()) })
		t.others.Pace = live[watched/2]
		t.others.Work, t.others.Taken = work, taken
	}
}
