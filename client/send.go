package client

import "time"

const (
	// shortPause is the wait for room in a connection.
	shortPause = 25 * time.Millisecond
	// Time-outs may be late by this much for each active call, up to a limit.
	// If each had a sendAll of its own, a backlog would cost its length squared.
	slackPerCall, maxSlack = time.Millisecond, 250 * time.Millisecond
)

// sendAll times out, sends and resends what is due, oldest first.
func (c *Client) sendAll() {
	c.sendAt, c.owing = never, false
	next, slack := never, min(time.Duration(c.active.size)*slackPerCall, maxSlack)
	for w := c.active.first; w != nil; w = w.next {
		if w.link != nil && c.now >= w.due {
			c.timeOut(w)
		}
		c.sendFrom(w)
		if w.link != nil && w.due > c.now {
			next = min(next, max(w.due, c.now+slack))
		}
	}
	if next != never {
		c.wakeAt(next)
	}
}

// sendFrom sends w if it can, and then the writes that waited behind it.
func (c *Client) sendFrom(w *call) {
	for ; w != nil && w.link == nil; w = w.later {
		if !c.isAbandoned(w) && !c.send(w) {
			if w.due > c.now {
				c.wakeAt(w.due)
			}
			return
		}
	}
}

// send makes an attempt at w, unless something stands in the way. Whatever that
// is either moves w.due or causes a sendAll when it clears.
func (c *Client) send(w *call) bool {
	if c.now < w.due || c.closed {
		return false
	}
	if w.kind == kindWrite && w.write.Seq == 0 && !c.stamper.fresh(c.now, c.cluster.window) {
		c.refresh()
		return false
	}
	if w.charged && !c.mayRetry() {
		return false
	}
	link := c.pick(w)
	if link == nil {
		return false
	}
	if link.full() {
		w.due = c.now + shortPause
		return false
	}
	if !c.clearAhead(w, link) {
		return false
	}
	c.transmit(w, link)
	return true
}

func (c *Client) transmit(w *call, link *link) {
	if w.kind == kindWrite && w.write.Seq == 0 {
		w.write.Seq = c.stamper.next(c.now)
	}
	if w.isWrite() {
		w.write.After = w.after()
	}
	if w.charged {
		c.budget.spend()
	}
	if w.attempts == 0 {
		w.firstSentAt = c.now
	}
	if w.node != link.node {
		w.node, w.nodeSince = link.node, c.now
	}
	w.attempts++
	w.request.Tag = w.number<<attemptBits | uint64(uint16(w.attempts))
	w.link, w.sentAt = link, c.now
	w.slow, w.charged = false, false
	w.due = c.now + c.pace.timeout(w, link.roundTrip)
	if link.owed == 0 {
		link.promptAt = c.now
	}
	c.sendAt = min(c.sendAt, w.due)
	c.tickAt(min(w.due, c.expectAnswer(link)))
	if !c.isAbandoned(w) {
		link.owed++
	}
	c.dispatch(w, link)
}

// withdraw stops waiting for w's latest attempt. A late answer is still welcome.
func (c *Client) withdraw(w *call) {
	if w.link != nil && !c.isAbandoned(w) {
		w.link.owed--
	}
	w.link = nil
}
