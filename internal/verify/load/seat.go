package load

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/link"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
)

// seat is the place of one scanner or hub server. Churn changes who sits in it.
//
// The library is handed twice what it may have in flight. Further arrivals wait
// here as bare times, so that overload costs little memory, and get their key
// only when their turn comes. Their waits run from when they were due all the same.
type seat struct {
	run        *run
	crowd      *crowd
	number     int
	bad, crude bool

	mu     sync.Mutex
	random *rand.Rand
	member *member
	// former lists the replaced members that still have open calls.
	former []*member
	// open counts the calls that the library has, for all members.
	open    int
	backlog []arrival
	closed  bool
	// last is the record of the latest acknowledged write, if wrote is set.
	last   ledger.Target
	wrote  bool
	counts Counts
}

// member is one client of the library.
type member struct {
	client *client.Client
	tap    *link.Tap
	// The seat's lock guards these.
	open  int
	order ledger.Order
}

// arrival is the time at which a request is due. Its lowest bit marks a read.
type arrival time.Duration

func newArrival(due time.Duration, read bool) arrival {
	if read {
		return arrival(due | 1)
	}
	return arrival(due &^ 1)
}

func (a arrival) due() time.Duration { return time.Duration(a) }
func (a arrival) read() bool         { return a&1 != 0 }

func (s *seat) arrive(a arrival) {
	s.mu.Lock()
	switch {
	case s.closed:
		s.shed(a)
	case s.open < 2*s.crowd.inFlight:
		s.sendAndUnlock(a)
		return
	case len(s.backlog) < s.crowd.backlog:
		s.backlog = append(s.backlog, a)
	default:
		s.shed(a)
	}
	s.mu.Unlock()
}

// shed drops an arrival that will never be sent.
func (s *seat) shed(a arrival) {
	if !a.read() {
		s.counts.NotSent++
	}
	s.run.meter.Record(s.group(a), a.due(), meter.Never, false)
}

// sendAndUnlock unlocks before it calls the library, whose callback may come at once.
func (s *seat) sendAndUnlock(a arrival) {
	m := s.member
	m.open++
	s.open++
	if a.read() && s.run.Aged.Parcels > 0 && s.random.IntN(3) == 0 {
		target := s.run.ledger.Pick(ledger.Scan, s.random)
		s.mu.Unlock()
		s.readHistory(m, a, target)
		return
	}
	if a.read() {
		target := s.last
		if !s.wrote || s.random.IntN(2) == 0 {
			target = s.run.ledger.Pick(s.kind(), s.random)
		}
		s.mu.Unlock()
		s.read(m, a, target)
		return
	}
	w := s.run.ledger.Begin(s.kind(), s.random)
	s.mu.Unlock()
	s.write(m, a, w)
}

// endAndUnlock ends one of m's calls, and gives its place to the oldest arrival that waits.
func (s *seat) endAndUnlock(m *member) {
	m.open--
	s.open--
	if m != s.member && m.open == 0 {
		s.dismiss(m)
	}
	if len(s.backlog) == 0 {
		s.mu.Unlock()
		return
	}
	next := s.backlog[0]
	s.backlog = s.backlog[1:]
	if len(s.backlog) == 0 {
		s.backlog = nil
	}
	s.sendAndUnlock(next)
}

func (s *seat) kind() ledger.Kind {
	if s.crowd.hot {
		return ledger.Hot
	}
	return s.run.Mix.draw(s.random)
}

func (s *seat) group(a arrival) meter.Group {
	clean, bad := meter.Writes, meter.BadWrites
	if a.read() {
		clean, bad = meter.Reads, meter.BadReads
	} else if s.crowd.hot {
		clean, bad = meter.HotWrites, meter.BadHotWrites
	}
	if s.onBadLink(a) {
		return bad
	}
	return clean
}

// replace seats a new client. The old one vanishes once its calls have ended.
func (s *seat) replace(m *member) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.member
	s.member = m
	s.counts.Churned++
	s.former = append(s.former, old)
	if old.open == 0 {
		s.dismiss(old)
	}
}

// dismiss closes a former member on another goroutine, since a callback must not.
func (s *seat) dismiss(m *member) {
	if i := slices.Index(s.former, m); i >= 0 {
		s.former = slices.Delete(s.former, i, i+1)
		s.run.leaving.Go(func() { s.hangUp(m) })
	}
}

func (s *seat) hangUp(m *member) {
	m.client.Close()
	resends := m.tap.Stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts.link(s.bad).Attempts += resends
}

// waiting returns the number of requests that are due and have no answer yet.
func (s *seat) waiting() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open + len(s.backlog)
}

// close gives up on all that still waits, and on any later arrival.
func (s *seat) close() {
	s.mu.Lock()
	for _, a := range s.backlog {
		s.shed(a)
	}
	members := s.former
	if s.member != nil {
		members = append(members, s.member)
	}
	s.backlog, s.former, s.closed = nil, nil, true
	s.mu.Unlock()
	for _, m := range members {
		s.hangUp(m)
	}
}
