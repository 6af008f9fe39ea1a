package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A client finds the nearest zone by itself, and goes back to it after trouble. In the background it times a few pings
// to its own node. Unless that is near, it then visits a node in each other zone: it dials, pings, and stays if that is clearly nearer.
// No call waits for any of this.
const (
	// near is a round trip within a region. Nothing could be enough nearer to be worth a handshake.
	near = 3 * time.Millisecond
	// From a zone that is fairlyNear there is so little to gain that the others are measured at leisure.
	fairlyNear = 3 * near
	// The least of visitPings round trips counts. A visit ends after visitTime in any case.
	visitPings, visitTime = 4, 6 * time.Second
	// Visits to one zone are firstVisit apart at first, and ever further up to lastVisit. All are spread by half either way.
	firstVisit, lastVisit = 2 * time.Second, 20 * time.Second
	// distancesLast is when all zones are measured again, as devices move and routes change.
	distancesLast = time.Hour
	// maxPlaces bounds the zones that a client measures.
	maxPlaces = 8
)

// place is a zone, or else an address that no map lists.
type place struct {
	// distance is the shortest round trip that was seen, or 0. It is measured once pings have had their say.
	distance time.Duration
	measured bool
	visits   uint8
	visitAt  time.Duration
	// confirmed is set by a second measurement, as a busy moment at either end makes a place seem far.
	confirmed bool
}

func (p *place) note(roundTrip time.Duration) { p.distance = min(p.far(), max(roundTrip, 1)) }

// far takes an unknown place for the furthest.
func (p *place) far() time.Duration {
	if p == nil || p.distance == 0 {
		return time.Hour
	}
	return p.distance
}

// nearerThan allows for noise, of which a radio link has more.
func (p *place) nearerThan(other *place) bool { return p.far()+p.far()/8+near < other.far() }

func (p *place) compare(other *place) int {
	if !p.nearerThan(other) && !other.nearerThan(p) {
		return 0
	}
	return cmp.Compare(p.far(), other.far())
}

// nearest reports whether no other node is known to be nearer than n.
func nearest(nodes []*node, n *node) bool {
	return !slices.ContainsFunc(nodes, func(other *node) bool { return other.place.nearerThan(n.place) })
}

// homing makes one visit at a time.
type homing struct {
	// at is when the visit is given up or, if there is none, when the next may be due.
	at, forgetAt time.Duration
	// leisureAt is when the next zone is measured if there is no hurry. overloaded is what the last pong said.
	leisureAt  time.Duration
	overloaded bool
	visit      *visit
}

// visit has a dial, and then a link. One that it has opened is its own, and takes no calls.
type visit struct {
	dial     *Dial
	link     *Link
	own      bool
	pingedAt time.Duration
	pongs    int
}

// lookAround is for when the client's connections have changed. After an outage, others' first handshakes go first.
func (s *Session) lookAround() {
	if h := &s.homing; h.visit == nil && h.at > s.now+firstVisit {
		h.at = max(s.now, s.links.ownersAt) + s.spread(firstVisit/2)
		s.wakeAt(h.at)
	}
}

func (s *Session) spread(wait time.Duration) time.Duration {
	return wait/2 + time.Duration(s.config.Rand.Int64N(int64(wait)))
}

func (s *Session) visitIfDue() {
	if h := &s.homing; s.now >= h.at {
		s.endVisit()
		s.beginVisit()
	}
	s.wakeAt(s.homing.at)
}

func (s *Session) beginVisit() {
	h, nodes := &s.homing, s.cluster.nodes
	if h.at = never; !s.Connected() {
		return
	}
	home := cmp.Or(s.links.home, s.links.open[0])
	here, measured := home.node.place, map[*place]bool{}
	if here.far() < near || !slices.ContainsFunc(nodes, func(n *node) bool { return n.place != here }) {
		return
	}
	for _, n := range nodes {
		if h.forgetAt != 0 && s.now >= h.forgetAt {
			*n.place = place{}
		} else if n.place.measured {
			measured[n.place] = true
		}
	}
	if s.now >= h.forgetAt {
		h.forgetAt = s.now + s.spread(distancesLast)
	}
	if h.at = h.forgetAt; !here.measured {
		s.startVisit(home.node)
		return
	}
	var best *node
	for _, i := range s.config.Rand.Perm(len(nodes)) {
		n := nodes[i]
		doubted := n.place.measured && !n.place.confirmed && !n.place.nearerThan(here) && here.far() >= fairlyNear
		if n.place == here || !doubted && !n.place.nearerThan(here) && (n.place.measured || len(measured) >= maxPlaces) {
			continue
		}
		due := max(n.place.visitAt, n.refusedTo)
		// Clients that connect together would all look around together. That may be the very overload that a node tells of.
		if doubted || !n.place.measured && (h.overloaded || here.far() < fairlyNear) {
			due = max(due, h.leisureAt)
		}
		if due > s.now {
			h.at = min(h.at, due)
		} else if best == nil || cmp.Or(cmp.Compare(n.place.far(), best.place.far()), cmp.Compare(n.troubledTo, best.troubledTo)) < 0 {
			best = n
		}
	}
	if best != nil {
		s.startVisit(best)
	}
}

func (s *Session) startVisit(n *node) {
	v := &visit{link: n.link}
	s.homing.visit, s.homing.at = v, s.now+visitTime
	if v.link != nil {
		s.pingVisited()
		return
	}
	v.dial = &Dial{Addr: n.addr, Named: s.links.lineage, Direct: s.config.Direct, node: n, at: s.now}
	v.dial.cancel = s.host.Dial(v.dial)
}

func (h *homing) dials(d *Dial) bool { return h.visit != nil && h.visit.dial == d }

// visitDialled is Dialled for a visit's dial.
func (s *Session) visitDialled(d *Dial, conn Conn) *Link {
	if d.Cluster != s.cluster.id {
		conn.Close()
		s.nextVisit()
		return nil
	}
	v := s.homing.visit
	v.link, v.own, s.links.reachedListed = s.newLink(d, conn), true, s.links.reachedListed || d.node.listed
	s.pingVisited()
	return v.link
}

func (s *Session) pingVisited() {
	v := s.homing.visit
	v.pingedAt = s.now
	s.ping(v.link)
}

// takeVisitors sees each response first, and reports whether that is for the visit alone.
func (s *Session) takeVisitors(link *Link, r *api.Response) (taken bool) {
	v := s.homing.visit
	if v == nil || v.link != link {
		return false
	}
	if r.Tag != pingTag|uint64(v.pingedAt) {
		return v.own
	}
	there := link.node.place
	there.note(s.now - v.pingedAt)
	// A busy node's pongs are late, but its kernel is not. Otherwise pongs count for more, as a proxy on this device accepts at once.
	if (r.GatherMicros != 0 || r.RetryAfterMicros != 0) && link.acceptedIn != 0 {
		there.note(link.acceptedIn)
	}
	taken, v.pongs = v.own, v.pongs+1
	serves := r.GetPong() != nil && r.Now != 0
	s.homing.leisureAt, s.homing.overloaded = s.now+s.spread(lastVisit), r.RetryAfterMicros != 0
	if serves && !s.homing.overloaded && v.pongs < visitPings && there.far() >= near {
		if s.pingVisited(); !v.own {
			// One pong is measure enough if the next is lost. The visit home waits for this one.
			s.homing.at = min(s.homing.at, s.now+firstBackoff+visitPings*there.far())
			s.wakeAt(s.homing.at)
		}
		return taken
	}
	if serves && s.Connected() && there.nearerThan(cmp.Or(s.links.home, s.links.open[0]).node.place) {
		s.moveIn(v)
	}
	s.nextVisit()
	return taken
}

// moveIn makes the visited node the client's home. What a scanner had out on its old connection is sent again.
func (s *Session) moveIn(v *visit) {
	n := v.link.node
	if v.own && n.link == nil && !n.dialling && !n.gone() && s.links.isCurrent(v.dial) {
		v.own = false
		s.stamper.takeLineage(v.dial.Lineage)
		s.useLink(v.link)
	}
	s.links.home = cmp.Or(n.link, s.links.home)
}

func (s *Session) nextVisit() {
	s.endVisit()
	s.homing.at = s.now
	s.wakeAt(s.now)
}

// endVisit puts the next visit off even if the client has stayed, so a zone that fails again and again costs little.
func (s *Session) endVisit() {
	v := s.homing.visit
	if v == nil {
		return
	}
	s.homing.visit = nil
	var n *node
	if v.link == nil {
		n = v.dial.node
		v.dial.cancel()
	} else if n = v.link.node; v.own {
		v.link.closed = true
		v.link.conn.Close()
	}
	p := n.place
	if s.now > p.visitAt+2*lastVisit {
		p.visits = 0
	}
	wait := min(firstVisit<<p.visits, lastVisit)
	if n.listed && !s.links.reachedListed {
		wait = distancesLast // A gateway may be the only way in.
	} else if p.visits == 0 && v.pongs > 0 {
		wait = shortPause
	}
	p.confirmed = p.confirmed || p.measured && v.pongs > 0
	p.measured, p.visits, p.visitAt = p.measured || v.pongs > 0, oneMore(p.visits), s.now+s.spread(wait)
	if v.pongs == 0 && n.link == nil {
		n.troubledTo = max(n.troubledTo, s.now+troubleMemory)
	}
}
