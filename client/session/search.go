package session

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// eagerDials is how many dials in a row may fail before the backoff begins.
	eagerDials = 3
	// firstConnections is how long a fleet may need after an outage, until each client has one connection. Second ones wait.
	firstConnections = 8 * time.Second
	// troubleMemory is how long a node that has failed makes its zone a later choice.
	troubleMemory = 30 * time.Second
	// failoverTime is a little more than a cluster takes to replace an owner that has gone silent.
	failoverTime = 1400 * time.Millisecond
	// proofLasts is how long a final answer vouches for its connection. It is less than it takes to find one
	// silent, so by then none that the same fault has struck is still vouched for.
	proofLasts = 500 * time.Millisecond
)

// search is the way to a node that will forward, when the client has no connection or must leave its only one.
type search struct {
	dials     uint8 // since the last answer
	latest    *node
	dialledAt time.Duration
	jitter    jitter
	// headStart is how long the latest dial has to be accepted in, if it is a second chance.
	headStart time.Duration
	// Until holdTo, redirected calls wait for a dial. Then the old connection is better than none.
	holdTo time.Duration
}

// forwarder returns a connection to any node, and to another than avoid if it can.
// If the caller must wait, it returns nil and when to ask again, unless a dial ends first.
func (ls *links) forwarder(nodes []*node, avoid *node, now time.Duration) (link *Link, again time.Duration) {
	if ls.home != nil && ls.home.node != avoid {
		return ls.home, never
	}
	// A hub server has many connections that it seldom uses, and does not know which of those are dead.
	open := func(n *node) bool { return n.link != nil && n != avoid }
	proven := func(n *node) bool { return open(n) && now < n.link.provenTo && n.troubledTo <= now }
	provenAndNear := func(n *node) bool { return proven(n) && nearest(nodes, n) }
	for _, fits := range []func(*node) bool{provenAndNear, proven, open} {
		if n := choose(nodes, ls.rand, now, fits); n != nil {
			ls.home = n.link
			return ls.home, never
		}
	}
	if len(ls.open) == 0 {
		return nil, ls.dialAnother(nodes, now)
	}
	if now < ls.search.holdTo {
		if again := ls.dialAnother(nodes, now); len(ls.pending) > 0 {
			return nil, min(again, ls.search.holdTo)
		}
	}
	return ls.open[0], never
}

// dialAnother dials one more node, if it is time to, and returns when it next may.
func (ls *links) dialAnother(nodes []*node, now time.Duration) (again time.Duration) {
	if at := ls.nextDialAt(); now < at {
		return at
	}
	free := func(n *node) bool { return n.link == nil && !n.dialling }
	if n := ls.secondChance(nodes, now, free); n != nil {
		ls.dial(n, now)
		ls.search.latest, ls.search.dialledAt, ls.search.headStart = n, now, min(2*n.place.far()+shortPause, firstBackoff)
		return ls.nextDialAt()
	}
	n := choose(nodes, ls.rand, now, free)
	if latest := ls.search.latest; !ls.reachedListed && latest != nil && latest.listed {
		// A gateway may be the only way in. Whatever its trouble, it gets every other dial.
		n = cmp.Or(choose(nodes, ls.rand, now, func(n *node) bool { return free(n) && !n.listed }), n)
	}
	if n == nil {
		return never
	}
	ls.dial(n, now)
	ls.search = search{dials: oneMore(ls.search.dials), latest: n, dialledAt: now, jitter: newJitter(ls.rand), holdTo: ls.search.holdTo}
	return ls.nextDialAt()
}

// secondChance returns a node in the zone of a connection that has just broken, unless another zone is known to be as near.
// The same node will do if it is the only one. If the whole zone is gone, this costs only a head start.
func (ls *links) secondChance(nodes []*node, now time.Duration, free func(*node) bool) *node {
	lost := ls.lost
	ls.lost = nil
	if lost == nil || slices.ContainsFunc(nodes, func(n *node) bool { return n.place != lost.place && !lost.place.nearerThan(n.place) }) ||
		!slices.ContainsFunc(nodes, func(n *node) bool { return n.place != lost.place }) {
		return nil
	}
	n := choose(nodes, ls.rand, now, func(n *node) bool { return free(n) && n.place == lost.place && n.troubledTo <= now })
	if n == nil && free(lost) && !lost.gone() {
		return lost
	}
	return n
}

func (ls *links) nextDialAt() time.Duration {
	s, limit, shaking := &ls.search, maxBackoff, uint8(0)
	for _, d := range ls.pending {
		if d.accepted {
			shaking = oneMore(shaking)
		}
	}
	failures := max(s.dials+1, eagerDials) - eagerDials
	// If nodes talk and none serves, the cluster is probably starting, and all
	// clients' handshakes together would keep it from ever getting done.
	if len(ls.open) > 0 || shaking > 0 {
		limit = longBackoff
		if ls.culled {
			failures = maxDoublings
		}
	}
	wait := s.jitter.of(backoff(failures, limit))
	// A dead machine never answers, and a paused node accepts connections and says nothing, so dials overlap.
	if s.latest != nil && s.latest.dialling {
		wait = max(wait, cmp.Or(s.headStart, firstBackoff))
	}
	// But a client that has lost its node is likely one of thousands, whose handshakes are why its own is slow.
	if shaking > 0 && ls.opened {
		wait = max(wait, s.jitter.of(backoff(2*shaking+1, longBackoff)))
	}
	return s.dialledAt + wait
}

// endsSilence reports whether d is the first of a search's dials to be accepted, after an outage in which none was refused.
func (ls *links) endsSilence(d *Dial) bool {
	unanswered := 0
	for _, other := range ls.pending {
		if other == d || !other.accepted {
			unanswered++
		}
	}
	return len(ls.open) == 0 && !ls.culled && unanswered >= eagerDials && slices.Contains(ls.pending, d)
}

// keepOnly calls off the other dials, and returns when the next may be made. Those to machines without power don't fail, but pile up.
// When it is back they would all be accepted within a second, and each would cost a node a handshake while it starts.
func (ls *links) keepOnly(d *Dial, now time.Duration) (again time.Duration) {
	for _, other := range slices.Clone(ls.pending) {
		if !other.accepted {
			ls.cancelDial(other)
		}
	}
	d.Patient, ls.culled, ls.search.dialledAt = true, true, now
	return ls.nextDialAt()
}

// dialOwner only saves a forward, so nothing waits for it. A client has no more such dials than connections:
// after an outage, hub servers that dialled every node at once would keep all clients waiting for their first.
func (ls *links) dialOwner(n *node, now time.Duration) {
	if !n.dialling && now >= max(n.dialAt, ls.ownersAt) && len(ls.pending) < len(ls.open) {
		ls.dial(n, now)
	}
}

// hastenOwners is for a node that is behind. If that outlasts its start, it is the forwards that cost, and not the handshakes.
func (ls *links) hastenOwners(now time.Duration) {
	if now >= ls.ownersAt-firstConnections*2/3 {
		ls.ownersAt = min(ls.ownersAt, now)
	}
}

// leave is for a node that has sent a call elsewhere. A client with no other connection looks
// for one, if it may. It reports whether it is doing so.
//
// A node that is timeless, as one is whose region is dark, shows that in its pongs too. So visits can tell when it is back.
func (ls *links) leave(nodes []*node, link *Link, cutOff, timeless bool, now time.Duration) (moving bool) {
	n, until := link.node, now+troubleMemory
	if cutOff {
		if troubleByZone(nodes, now)[n.zone] <= until {
			ls.search.dialledAt = now - 2*longBackoff // However many nodes have failed before, there is no point in staying.
		}
		until += troubleMemory
	}
	n.troubledTo, n.refusedTo, ls.home = max(n.troubledTo, until), now+troubleMemory, nil
	if timeless {
		n.darkTo = now + longBackoff // It will find the time a moment before it serves.
	}
	if now < n.darkTo {
		n.refusedTo = now + maxBackoff
	}
	if len(ls.open) == 1 && now >= ls.search.holdTo && now >= ls.nextDialAt() {
		ls.search.holdTo = now + 2*firstBackoff
		ls.dialAnother(nodes, now)
	}
	return now < ls.search.holdTo
}

// pardonCutOff is for a client with no connection left, which cannot afford to pass over any node.
func pardonCutOff(nodes []*node, now time.Duration) {
	for _, n := range nodes {
		n.troubledTo = min(n.troubledTo, now+troubleMemory)
	}
}

// failed is for a node whose dial or connection has.
func (ls *links) failed(n *node, now time.Duration) {
	n.failures = oneMore(n.failures)
	n.dialAt = now + newJitter(ls.rand).of(backoff(n.failures, longBackoff))
	n.troubledTo, ls.home = max(n.troubledTo, now+troubleMemory), nil
}

func (ls *links) served(link *Link, now time.Duration) {
	link.provenTo = now + proofLasts
	link.node.failures, link.node.troubledTo, link.probe.silences, ls.search.dials = 0, 0, 0, 0
	ls.culled, link.node.refusedTo = false, 0
}

// choose returns, of the nodes that fit, one in the zone whose trouble is longest ago, since the nodes of a
// zone tend to fail together. Then it goes by each node's own trouble, by distance, and then by chance: the
// clients of a failed node must not all choose the same.
func choose(nodes []*node, random *rand.Rand, now time.Duration, fits func(*node) bool) (best *node) {
	var zones map[string]time.Duration
	ties := 0
	for _, n := range nodes {
		if !fits(n) {
			continue
		}
		if best == nil {
			best, ties, zones = n, 1, troubleByZone(nodes, now)
			continue
		}
		order := cmp.Or(cmp.Compare(zones[n.zone], zones[best.zone]), cmp.Compare(n.trouble(now), best.trouble(now)), n.place.compare(best.place))
		if order < 0 {
			best, ties = n, 1
		} else if order == 0 {
			if ties++; random.IntN(ties) == 0 {
				best = n
			}
		}
	}
	return best
}

func troubleByZone(nodes []*node, now time.Duration) map[string]time.Duration {
	zones := map[string]time.Duration{}
	for _, n := range nodes {
		zones[n.zone] = max(zones[n.zone], n.trouble(now))
	}
	return zones
}

// trouble ranks n: the higher, the later its trouble. A dial that has no answer yet counts as failing now.
func (n *node) trouble(now time.Duration) time.Duration {
	if n.dialling {
		return max(n.troubledTo, now+troubleMemory)
	}
	return max(n.troubledTo, now)
}
