package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// shunTime is how long a node that failed this client is its last choice.
	shunTime = 3 * time.Second
	// briefShunTime is for a node that says it is starting or stopping. In a
	// rolling restart it may be the best choice again a moment later.
	briefShunTime = 200 * time.Millisecond
	// cutOffTime is how long a zone is the last choice, once a node in it has said that it is cut off.
	cutOffTime = 30 * time.Second
)

// links holds the client's connections, and the state of its search for one.
type links struct {
	open []*link
	// home takes whatever does not go straight to an owner. A scanner has no other.
	home *link
	// gathering is set if any connection may have requests that wait for company.
	gathering bool

	dials     uint8         // made by the search since the last answer
	dialledAt time.Duration // the last of them
	searchAt  time.Duration // the earliest next one
	holdTo    time.Duration // until then, calls would rather wait than use a shunned node

	awaitsTurn  bool          // the search is in the queue for a turn to dial
	turn        *turn         // the one that it has just been given
	spareTurnAt time.Duration // the earliest next try for a turn to dial an owner

	roundTrip time.Duration // of the connection that gave the last answer
	silences  uint8         // connections given up as silent since the last answer
	trouble   error         // the last thing that went wrong since then, for error messages
}

// pick returns the connection for w's next attempt, or nil if w must wait for one.
func (c *Client) pick(w *call) *link {
	if !c.config.Direct {
		return c.anyLink(nil)
	}
	if owner := c.cluster.owner(w.shard); w.kind != kindMap && owner != nil && c.suits(owner, w.avoid) {
		if owner.link != nil {
			return owner.link
		}
		if c.mayDial(owner) {
			c.dialOwner(owner)
		}
	}
	return c.anyLink(w.avoid)
}

func (c *Client) suits(n, avoid *node) bool { return n != avoid && c.now >= n.shunnedTo }

func (c *Client) mayDial(n *node) bool { return n.link == nil && !n.dialling && c.now >= n.dialAt }

// anyLink returns a connection to a node that will forward.
func (c *Client) anyLink(avoid *node) *link {
	ls := &c.links
	if ls.home != nil && c.suits(ls.home.node, avoid) {
		return ls.home
	}
	if link := c.bestOpen(avoid); link != nil {
		ls.home = link
		return link
	}
	c.search(avoid)
	if c.now < ls.holdTo {
		c.wakeAt(ls.holdTo)
		return nil
	}
	if len(ls.open) > 0 {
		return ls.open[rand.N(len(ls.open))]
	}
	return nil
}

// leave shuns a node that talks, but does not serve. A scanner pays for that with a
// handshake. If many nodes have failed it, the whole cluster is probably starting,
// and all scanners' handshakes together would keep it from ever getting done.
func (c *Client) leave(link *link, d time.Duration) {
	if c.config.Direct || c.links.dials <= eagerDials || c.now-link.openedAt >= settleTime {
		c.shun(link.node, d)
	}
}

// noteCutOff is for a node that has not even waited for an owner. However many nodes have failed
// before, there is no point in staying, unless its zone was a last choice already.
func (c *Client) noteCutOff(n *node) {
	if !c.config.Direct && c.troublesByZone()[n.zone] < cutOffTroubles {
		c.shun(n, shunTime)
	}
	n.cutOffTo = c.now + cutOffTime
}

func (c *Client) shun(n *node, d time.Duration) {
	n.shunnedTo = max(n.shunnedTo, c.now+d)
	c.refreshWithin(refreshAfterTrouble)
	// If all are shunned, the client must not be left with the one that failed last.
	longestAgo := slices.MinFunc(c.cluster.nodes, func(a, b *node) int { return cmp.Compare(a.shunnedTo, b.shunnedTo) })
	if longestAgo != n {
		longestAgo.shunnedTo = 0
	}
	if c.config.Direct {
		c.links.home = nil // It may have failed too, and be idle.
	}
}

// linkFailed closes a connection that broke or went silent.
func (c *Client) linkFailed(link *link, err error) {
	if !link.closed {
		c.nodeFailed(link.node, err)
		c.closeLink(link)
		c.refreshWithin(refreshAfterTrouble)
	}
}

// closeLink makes what was out on link due at once, and free of the budget.
func (c *Client) closeLink(link *link) {
	ls := &c.links
	link.Break()
	link.closed, link.node.link = true, nil
	at := slices.Index(ls.open, link)
	ls.open = slices.Delete(ls.open, at, at+1)
	if ls.home == link {
		ls.home, ls.searchAt, ls.holdTo = nil, 0, 0
	}
	for w := c.active.first; w != nil; w = w.next {
		if w.link == link {
			c.withdraw(w)
			w.due = c.now
		}
	}
	c.wakeAt(c.now)
}
