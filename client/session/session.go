package session

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/parcelwise/waybill/api"
)

const never = time.Duration(math.MaxInt64)

// Config is as client.Config, with every default filled in.
type Config struct {
	Name, Cluster          string
	Addrs                  []string
	Direct, ReportExpired  bool
	MaxInFlight, MaxQueued int
	// RenewsToken says that a dial replaces a token that is refused.
	RenewsToken bool
	// Rand makes every choice, the identity among them.
	Rand *rand.Rand
}

// Host does a session's I/O. Its methods, and those of a Conn, neither block nor call the session.
type Host interface {
	// Dial opens a stream to d.Addr, and later calls Dialled or DialFailed.
	// The function that it returns says that the stream is no longer wanted.
	Dial(d *Dial) (cancel func())
	// WakeAt asks for a Tick. It replaces the last such request.
	WakeAt(when time.Duration)
	// Done ends a call, once. If why is nil, r is its final answer. If not, r
	// is nil or a refusal. Neither w nor r itself may be read later.
	// After a final answer, the session has forgotten w by the time that it returns to the host.
	Done(w *Call, r *api.Response, why error)
}

// Conn is an open stream.
type Conn interface {
	// Send sends r in order, within the given time. It does not keep r.
	Send(r *api.Request, within time.Duration)
	// Flush sends at once what Send has held back.
	Flush()
	// Full reports that too much is waiting to be sent.
	Full() bool
	// CloseIfSilent leads to Broke, unless something has arrived that the session has not
	// seen. In a process that is short of CPU, timers run sooner than readers do.
	CloseIfSilent()
	Close()
}

// Session is one client. Its methods take the time on a clock that counts through
// sleep and is never set, and only one may run at a time.
type Session struct {
	config Config
	host   Host
	now    time.Duration
	alarm  time.Duration // as last given to WakeAt
	closed bool

	calls                  calls
	timed, unpaid, stalled callHeap

	lanes    lanes
	visitors visitors
	unsent   unsent
	stamper  stamper
	cluster  clusterMap
	links    links
	pace     pace
	budget   budget
	window   window
	peak     peak

	refresh refresh
	homing  homing
	trouble error
}

// New returns a session that dials once it has a call.
func New(config Config, host Host) *Session {
	s := &Session{
		config:   config,
		host:     host,
		alarm:    never,
		calls:    newCalls(),
		lanes:    newLanes(config.Name),
		visitors: visitors{},
		unsent:   unsent{},
		stamper:  newStamper(config.Name, config.Rand),
		cluster:  newClusterMap(config.Addrs, config.Direct),
		links:    links{host: host, rand: config.Rand, single: !config.Direct},
		budget:   newBudget(config.MaxInFlight),
		window:   newWindow(config.MaxInFlight),
		refresh:  refresh{at: never},
		homing:   homing{at: never},
	}
	s.keepTo(config.Cluster)
	return s
}

// Identity returns the `client` of the next write.
func (s *Session) Identity() string { return s.stamper.identity }

// Lineage returns that of the next write, or "" until a node has told it.
func (s *Session) Lineage() string { return s.stamper.lineage }

// Shards returns the number of shards, or 0 until a node has told it.
func (s *Session) Shards() int { return s.cluster.shards }

// Connected reports whether any connection is open.
func (s *Session) Connected() bool { return len(s.links.open) > 0 }

// Trouble returns the last thing that went wrong since the last answer, for error messages.
func (s *Session) Trouble() error { return s.trouble }

// Obstacle is trouble that is more than being out of reach, or a moment's refusal.
type Obstacle struct{ Err error }

func (o Obstacle) Error() string { return o.Err.Error() }

// NewID returns an id for a write, or a seq of 0 unless a node has told the time since the given one.
func (s *Session) NewID(now, since time.Duration) (client string, seq uint64) {
	if s.stamper.heardAt < since || !s.stamper.fresh(now) {
		return "", 0
	}
	return s.stamper.identity, s.stamper.next(now)
}

// Connect dials, and asks for the map, before any call needs it.
func (s *Session) Connect(now time.Duration) {
	s.begin(now)
	s.refreshNow()
	s.run()
}

// Tick does what has come due.
func (s *Session) Tick(now time.Duration) {
	s.begin(now)
	s.alarm = s.now
	s.run()
}

// Close ends every call, and closes every connection.
func (s *Session) Close(now time.Duration) {
	s.closed = true
	s.GiveUpAll(now, ErrClosed)
	s.links.closeAll()
	s.endVisit()
}

func (s *Session) begin(now time.Duration) { s.now = max(s.now, now) }

// run ends each input. Any input may find the alarm overdue: a host's timer stops while the device sleeps.
func (s *Session) run() {
	if s.closed {
		return
	}
	if s.now >= s.alarm {
		s.alarm = never
		s.probeLinks()
		s.refreshIfDue()
		s.visitIfDue()
		s.unstall()
		for _, link := range s.links.open {
			s.release(link)
		}
	}
	for s.sendNext() {
	}
	if w := s.timed.first(); w != nil {
		s.wakeAt(w.due)
	}
	if s.nextUnpaid().first() != nil {
		s.wakeAt(s.budget.nextAt())
	}
}

// wakeAt makes sure of a tick at the given time or before it.
func (s *Session) wakeAt(when time.Duration) {
	if when < s.alarm {
		s.alarm = when
		s.host.WakeAt(when)
	}
}
