package client

import (
	"cmp"
	"errors"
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

	// dialStagger is how long one dial gets before another node is dialled as well.
	dialStagger = 250 * time.Millisecond
	// eagerDials is how many dials in a row a search makes before it backs off.
	eagerDials  = 3
	firstRedial = 50 * time.Millisecond
	// settleTime is how long a node then gets to finish a handshake, and again to start serving.
	settleTime = 3 * time.Second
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

	awaitsTurn bool  // the search does: see turns.go
	turn       *turn // the one that has just come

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

// search dials one more node, if it is time to. A node that is paused accepts
// connections and says nothing, so dials overlap.
func (c *Client) search(avoid *node) {
	ls := &c.links
	if ls.awaitsTurn {
		return
	}
	at := ls.searchAt
	if ls.dials > eagerDials {
		// A node that is slow to shake hands is busy with others' handshakes, as the next one would be.
		at = max(at, ls.dialledAt+time.Duration(c.handshakes.Load())*settleTime)
	}
	if c.now < at {
		c.wakeAt(at)
		return
	}
	n := c.bestToDial(avoid)
	if n == nil {
		c.awaitRedial()
		return
	}
	if ls.holdTo == 0 {
		ls.holdTo = c.now + 2*dialStagger
	}
	turn := c.takeTurn(func() { c.anyLink(avoid) })
	if turn == nil {
		return
	}
	c.dial(n, turn)
	ls.dials = min(ls.dials+1, eagerDials+maxDoublings)
	ls.dialledAt, ls.searchAt = c.now, c.now+dialStagger
	if ls.dials > eagerDials {
		ls.searchAt = c.now + backoff(dialStagger/2, ls.dials-eagerDials)/2
	}
	c.wakeAt(ls.searchAt)
}

// awaitRedial wakes the client when another node may be dialled.
func (c *Client) awaitRedial() {
	dialling := false
	for _, n := range c.cluster.nodes {
		dialling = dialling || n.dialling
		if n.dialAt > c.now {
			c.wakeAt(n.dialAt)
		}
		if n.shunnedTo > c.now {
			c.wakeAt(n.shunnedTo)
		}
	}
	if !dialling {
		c.links.holdTo = 0
	}
}

// dialOwner only saves a forward, so it gives way to clients that have no connection at all.
func (c *Client) dialOwner(n *node) {
	if turn := spareTurn(); turn != nil {
		c.dial(n, turn)
	} else {
		n.dialAt = c.now + jitter(longestTurn)
	}
}

func (c *Client) dial(n *node, turn *turn) {
	n.dialling = true
	c.goroutines.Go(func() {
		link, err := c.connect(n)
		turn.end()
		if c.dialled(n, link, err) {
			c.read(link)
		}
	})
}

// dialled takes the result of a dial, and reports whether the connection is wanted.
func (c *Client) dialled(n *node, link *link, err error) bool {
	c.lock()
	defer c.unlock()
	ls := &c.links
	n.dialling = false
	defer c.sendAll()
	if err != nil {
		c.nodeFailed(n, err)
		if ls.dials <= eagerDials {
			ls.searchAt = c.now
		}
		if refusal, ok := errors.AsType[*RefusedError](err); ok && len(ls.open) == 0 {
			c.refuseAll(refusal)
		}
		return false
	}
	ls.searchAt, ls.holdTo = 0, 0
	if c.closed || n.gone() || !c.config.Direct && ls.home != nil && c.suits(ls.home.node, nil) {
		link.Break()
		return false
	}
	if !c.config.Direct && ls.home != nil {
		c.closeLink(ls.home)
	}
	link.openedAt, link.silences = c.now, ls.silences
	c.checkRoundTrip(link)
	n.link = link
	ls.open = append(ls.open, link)
	if ls.home == nil {
		ls.home = link
	}
	return true
}

func (c *Client) nodeFailed(n *node, err error) {
	c.links.trouble = err
	n.dialAt = c.now + backoff(firstRedial, n.failures)
	n.failures = min(n.failures+1, maxDoublings)
}

// leave shuns a node that talks, but does not serve. A scanner pays for that with a
// handshake. If many nodes have failed it, the whole cluster is probably starting,
// and all scanners' handshakes together would keep it from ever getting done.
func (c *Client) leave(link *link, d time.Duration) {
	if c.config.Direct || c.links.dials <= eagerDials || c.now-link.openedAt >= settleTime {
		c.shun(link.node, d)
	}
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
