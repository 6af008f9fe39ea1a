package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Link is a connection, as the session sees it.
type Link struct {
	conn       Conn
	node       *node
	openedAt   time.Duration
	acceptedIn time.Duration // as in its Dial
	provenTo   time.Duration // set by each final answer
	lineage    string        // as its node last told it
	closed     bool
	out        callList // the attempts that it owes an answer, in the order of their sending
	// placeless counts those of them that the throttle does not.
	placeless int
	throttle  throttle
	probe     probe
	flow      flow
	// lapsed is the refusal of a token that the next dial will renew. The link then takes no calls, and
	// stays open only for the outcomes that it owes: they may be forgotten before a new token comes.
	lapsed error
}

func (l *Link) owesOutcome() bool {
	for w := l.out.first; w != nil; w = l.out.next(w) {
		if w.lane != nil {
			return true
		}
	}
	return false
}

// Dial is a connection that is being opened.
type Dial struct {
	Addr string
	// Patient means that other dials have failed, so a node that is starting should keep this one until it serves.
	// The host reads it after Accepted.
	Patient bool
	// Direct means that the client sends calls to their owners, so the host should ask the node for notices of new ones.
	Direct bool
	// Cluster is set by the host before Dialled, to the id that the node gave. Nodes of version 1.0 give none.
	Cluster string
	// Lineage is set likewise.
	Lineage string
	// Unrelated is set likewise, if the node says that its cluster has not replaced the one that was named.
	Unrelated bool
	// Source is set likewise, to what the node has told in api.SourceHeader.
	Source string
	// Known is the host's own. It has what Session.Cluster returned when the dial began.
	Known string
	// Named is the lineage for the host to name in the request, or "".
	Named string
	// Compared and Listed are the host's own. The first has a new client's addresses, and the second is set if
	// the node's map has them all.
	Compared []string
	Listed   bool

	node     *node
	at       time.Duration
	cancel   func()
	accepted bool
	// acceptedIn is how long that took.
	acceptedIn time.Duration
}

// links holds the client's connections.
type links struct {
	host   Host
	rand   *rand.Rand
	single bool // for a scanner

	open    []*Link
	pending []*Dial
	opened  bool // any, ever
	// lineage is the one that the client was last served under: see lineage.go.
	lineage string
	// reachedListed is set once an address from a map has proved to be in reach.
	reachedListed bool
	// home takes whatever does not go straight to an owner. It is chosen again after any trouble.
	home   *Link
	search search
	// lost is the node whose sound connection has just broken, until the next dial.
	lost *node
	// culled is set from keepOnly until an answer. A node that is quick to accept, and never serves, must not cancel every dial to a slower one.
	culled bool
	// ownersAt is when it may dial owners again.
	ownersAt time.Duration
	// gathering is set if any connection may have requests that wait for company.
	gathering bool
}

// Accepted says that d's machine has taken the connection, and the handshakes have begun.
func (s *Session) Accepted(now time.Duration, d *Dial) {
	s.begin(now)
	d.accepted, d.acceptedIn = true, s.now-d.at
	if s.links.endsSilence(d) {
		s.wakeAt(s.links.keepOnly(d, s.now))
	}
}

// Dialled takes the stream that d has opened, whose last handshake took roundTrip.
// It returns nil, and closes the stream, if that is no longer wanted.
func (s *Session) Dialled(now time.Duration, d *Dial, conn Conn, roundTrip time.Duration) *Link {
	s.begin(now)
	defer s.run()
	if s.homing.dials(d) {
		return s.visitDialled(d, conn)
	}
	defer s.unstall()
	ls := &s.links
	if !ls.endDial(d) || d.node.gone() || !ls.isCurrent(d) {
		conn.Close()
		return nil
	}
	if !s.recognize(d) {
		conn.Close()
		s.trouble = Obstacle{fmt.Errorf("the node at %s is of another cluster, %s", d.Addr, d.Cluster)}
		ls.failed(d.node, s.now)
		return nil
	}
	s.stamper.takeLineage(d.Lineage)
	ls.reachedListed = ls.reachedListed || d.node.listed
	afterOutage := len(ls.open) == 0 && ls.search.dials > eagerDials
	if afterOutage {
		// The cluster may be starting again, and on another time. New writes wait until a node
		// has told it, which also spares the nodes a backlog that they could only refuse.
		s.stamper.doubted = true
		s.window.shut(s.now)
		// Others still lack their first connection, and most of all if this one came quickly.
		ls.ownersAt = s.now + newJitter(ls.rand).of(firstConnections)
		ls.cancelDials()
	}
	if s.cluster.shards == 0 {
		s.pace.roundTrip = roundTrip // Later there are better measures: a handshake is slow whenever either end is busy.
	}
	d.node.place.note(roundTrip)
	link := s.newLink(d, conn)
	s.useLink(link)
	s.lookAround()
	return link
}

func (s *Session) newLink(d *Dial, conn Conn) *Link {
	link := &Link{conn: conn, node: d.node, openedAt: s.now, acceptedIn: d.acceptedIn, lineage: d.Lineage, out: callList{hook: byLink}}
	link.probe = probe{askedAt: never, frameGrewAt: never, silences: s.pace.silences}
	return link
}

// useLink lets calls go by link. It takes the place of a scanner's other connections.
func (s *Session) useLink(link *Link) {
	ls := &s.links
	if ls.single {
		ls.cancelDials()
	}
	for ls.single && len(ls.open) > 0 {
		s.closeLink(ls.open[0])
	}
	ls.open, ls.opened, ls.lost = append(ls.open, link), true, nil
	link.node.add(link)
}

// DialFailed ends d.
func (s *Session) DialFailed(now time.Duration, d *Dial, err error) {
	s.begin(now)
	if s.homing.dials(d) {
		s.nextVisit()
	} else if wanted := s.links.endDial(d); wanted && d.node.link != nil {
		d.node.widenAt = s.now + refusedExtra
	} else if wanted {
		s.trouble = err
		if d.node.cluster == s.cluster.id {
			d.node.cluster = "" // An address that has named another still counts for that.
		}
		s.links.failed(d.node, s.now)
		if d.Patient {
			s.window.shut(s.now)
		}
		s.unstall()
	}
	s.run()
}

// Broke says that nothing more can be read from link.
func (s *Session) Broke(now time.Duration, link *Link, err error) {
	s.begin(now)
	if link.probe.condemned() && !link.closed {
		s.pace.silences = min(s.pace.silences+1, maxDoublings)
		err = errSilent
	}
	s.linkFailed(link, err)
	s.run()
}

func (s *Session) linkFailed(link *Link, err error) {
	if v := s.homing.visit; v != nil && v.link == link {
		s.nextVisit()
	}
	if link.closed {
		return
	}
	s.trouble = fmt.Errorf("the connection to %s: %w", link.node.addr, err)
	if s.closeLink(link); link.lapsed == nil {
		s.closeOthers(link.node)
	}
	s.links.failed(link.node, s.now)
	if len(s.links.open) == 0 {
		pardonCutOff(s.cluster.nodes, s.now)
	}
	switch {
	case link.provenTo == 0 || link.node.refusedTo > s.now || err == errSilent || err == errStuck:
		// Silence may be a whole zone's, and a second wait would be too long. The client leaves, and a visit brings it back.
	case len(s.links.open) == 0:
		s.links.lost = link.node
	case s.homing.visit == nil:
		s.nextVisit() // A hub server has other connections for the moment that this takes.
	}
	s.lookAround()
	s.refreshWithin(refreshAfterTrouble)
}

// closeLink resends what was out on link at once, in order, and free of the budget.
func (s *Session) closeLink(link *Link) {
	s.links.close(link)
	for w := link.out.first; w != nil; w = link.out.first {
		if w.dead != nil {
			w.dead.triedAt = 1 // An attempt that is cut short was not its turn. Only calls whose shard is back come before it.
		}
		s.sendAt(w, s.now)
	}
	for held := &link.throttle.held; held.first() != nil; {
		s.sendAt(held.first(), s.now)
	}
}

// out counts the attempts that are owed an answer.
func (ls *links) out() (count int) {
	for _, link := range ls.open {
		count += link.out.size
	}
	return count
}

func (ls *links) close(link *Link) {
	link.conn.Close()
	link.closed = true
	link.node.remove(link)
	ls.open = slices.DeleteFunc(ls.open, func(other *Link) bool { return other == link })
	ls.home = nil
}

func (ls *links) closeAll() {
	ls.cancelDials()
	for len(ls.open) > 0 {
		ls.close(ls.open[0])
	}
}

func (ls *links) dial(n *node, now time.Duration) {
	d := &Dial{Addr: n.addr, Named: ls.lineage, Patient: len(ls.open) == 0 && ls.search.dials >= eagerDials, Direct: !ls.single, node: n, at: now}
	n.dialling, ls.pending = true, append(ls.pending, d)
	d.cancel = ls.host.Dial(d)
}

// endDial reports whether d was still wanted.
func (ls *links) endDial(d *Dial) bool {
	at := slices.Index(ls.pending, d)
	if at < 0 {
		return false
	}
	d.node.dialling, ls.pending = false, slices.Delete(ls.pending, at, at+1)
	return true
}

func (ls *links) cancelDials() {
	for len(ls.pending) > 0 {
		ls.cancelDial(ls.pending[0])
	}
}

func (ls *links) cancelDial(d *Dial) {
	ls.endDial(d)
	d.cancel()
}
