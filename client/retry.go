package client

import "time"

// setBack makes w's next attempt wait, and pay.
func (c *Client) setBack(w *call, wait time.Duration) {
	c.withdraw(w)
	w.due = c.now + wait
	w.setbacks = min(w.setbacks+1, maxDoublings)
	w.charged = w.kind != kindMap
}

// timeOut gives up on w's latest attempt, unless a copy would do no good.
func (c *Client) timeOut(w *call) {
	link, overdueAt := w.link, w.nodeSince+w.patience()
	overdue, held := c.now >= overdueAt, link.heldAt > w.sentAt
	switch {
	case held && (c.now-w.sentAt < maxTimeout || c.isQueued(w)):
		// The node is too busy to read it, and a copy would only join the queue.
		w.due = c.now + jitter(failoverTime)
		return
	case overdue && !held && link.echoedTo < overdueAt-probeEvery-c.lull(link):
		// Pings are late too, so the request or its answer is in a queue, perhaps
		// in this process. If the node is dead, the pings will tell.
		w.due = c.now + jitter(failoverTime)
		return
	case w.kind != kindMap && !c.mayRetry():
		return // The node probably still has it.
	}
	w.timedOutOn, w.slow = link, true
	c.setBack(w, 0)
	if overdue {
		// The node answers pings, but it may be cut off from its peers, or from this one owner.
		c.goAround(w, link)
	}
}

// isQueued reports whether w's node is still working through what was sent before w, or about then.
func (c *Client) isQueued(w *call) bool {
	return c.now-w.link.servedAt < maxTimeout && w.link.echoedTo < w.sentAt+failoverTime
}

// patience returns how long its present node may keep w. The longer that other
// nodes have failed it, the less likely it is that the fault lies with this one.
func (w *call) patience() time.Duration {
	return min(max(2*(w.nodeSince-w.firstSentAt), failoverTime), maxTimeout)
}

// goAround sends w elsewhere next. A scanner has no other way than to leave the
// node. A hub server does not leave a working owner for the sake of one shard.
func (c *Client) goAround(w *call, link *link) {
	w.avoid = link.node
	if !c.config.Direct || link.servedAt <= w.nodeSince {
		c.leave(link, shunTime)
	}
}

// mayRetry reports whether the budget pays for a retry. If not, sendAll runs once it does.
func (c *Client) mayRetry() bool {
	wait := c.budget.wait(c.now)
	if wait > 0 && !c.owing {
		c.owing = true
		c.wakeAt(c.now + wait)
	}
	return wait == 0
}

// earn credits the budget with a final answer.
func (c *Client) earn() {
	c.budget.earn()
	if oldest := c.active.first; oldest != nil && oldest.attempts > 0 {
		if outage := c.now - max(c.servedAt, oldest.firstSentAt); outage >= failoverTime {
			c.resume(outage)
		}
	}
	c.servedAt = c.now
	if c.owing {
		c.wakeAt(c.now)
	}
}

// resume follows the first answer after an outage. The oldest calls have backed
// off furthest, and must not be the last to try again. Those that a node still
// keeps are about to be answered, and copies would only add to its backlog.
func (c *Client) resume(outage time.Duration) {
	// A long outage was no one node's fault. A hub server that went on avoiding the owners would have its whole backlog forwarded.
	forgive := outage >= shunTime
	if forgive {
		for _, n := range c.cluster.nodes {
			n.shunnedTo = 0
		}
	}
	c.budget.refill()
	for w := c.active.first; w != nil; w = w.next {
		w.setbacks = 0
		if forgive {
			w.avoid = nil
		}
		switch {
		case w.link == nil:
			w.due = c.now
		case w.due <= c.now && c.owing:
			w.due = c.now + failoverTime // Only the budget has kept it there.
		default:
			w.due = min(w.due, c.now+failoverTime)
		}
	}
	c.wakeAt(c.now)
}
