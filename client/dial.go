package client

import (
	"errors"
	"time"
)

const (
	// dialStagger is how long one dial gets before another node is dialled as well.
	dialStagger = 250 * time.Millisecond
	// eagerDials is how many dials in a row a search makes before it backs off.
	eagerDials  = 3
	firstRedial = 50 * time.Millisecond
	// settleTime is how long a node then gets to finish a handshake, and again to start serving.
	settleTime = 3 * time.Second
)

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
	if c.now < c.links.spareTurnAt {
		return
	}
	if turn := spareTurn(); turn != nil {
		c.dial(n, turn)
	} else {
		c.links.spareTurnAt = c.now + jitter(longestTurn)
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
