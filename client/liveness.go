package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A node that owes an answer and says nothing is pinged at each probeEvery, and
// given up after maxProbes pings. Pings are counted, and not time, so that a
// pause of this process is not blamed on the node.
const (
	probeEvery = 200 * time.Millisecond
	maxProbes  = 3
	// On a slow link the pings are a round trip apart, up to this.
	slowestProbe = time.Second
	// lastLook is how long the reader then waits for what may be in the socket.
	lastLook = 5 * time.Millisecond

	// Each connection in a row that goes silent doubles the interval, up to this
	// often, so that a large write gets through a slow link in the end.
	maxSilences = 5
)

var errSilent = errors.New("it went silent")

// probeInterval counts only the silences from before link was opened. When a
// zone is cut off, dozens of a hub server's links go silent together, and the
// last of them must be given up as quickly as the first.
func (c *Client) probeInterval(link *link) time.Duration {
	roundTrip := link.roundTrip
	if link.echoedTo == 0 && c.servedAt != 0 {
		// Only the handshake has been timed, and that is slow whenever either end is busy.
		roundTrip = min(roundTrip, c.links.roundTrip)
	}
	return min(max(probeEvery, roundTrip), slowestProbe) << min(link.silences, c.links.silences)
}

// lull is how long link may be silent before the first ping. A node that has long kept
// requests waiting has a backlog, and all its clients' pings would cost it as much as their writes.
func (c *Client) lull(link *link) time.Duration {
	return max(c.probeInterval(link), min(c.now-link.promptAt, slowestProbe))
}

// A ping's tag is this bit and the time of its sending, so no ping need be remembered.
const pingTag = 1 << 63

func (c *Client) ping(link *link) {
	link.offer(&api.Request{Tag: pingTag | uint64(c.now), Request: &api.Request_Ping{Ping: &api.Empty{}}}, 0)
}

// echoed notes a response to what was sent on link at the given time, or later.
func (c *Client) echoed(link *link, sentAt time.Duration) {
	link.roundTrip = min(link.roundTrip, c.now-sentAt)
	link.echoedTo = max(link.echoedTo, sentAt)
}

// checkRoundTrip follows a slow handshake with a ping. The node may only have
// been paused or busy, and its next silence must not be put down to a slow link.
func (c *Client) checkRoundTrip(link *link) {
	if link.roundTrip > probeEvery {
		c.ping(link)
	}
}

// expectAnswer starts the watch on link, if it is not on, and returns the time of the next probe.
func (c *Client) expectAnswer(link *link) time.Duration {
	if link.probeAt == never {
		link.probeAt = c.now + c.lull(link)
	}
	return link.probeAt
}

// heard notes a sign of life. Nothing else ends a watch: callers who give up
// early must not hide a dead node.
func (c *Client) heard(link *link) {
	link.probes = 0
	if link.condemned {
		link.condemned = false
		_ = link.socket.SetReadDeadline(time.Time{}) // If that fails, so does the next read.
	}
	before := link.probeAt
	link.probeAt = never
	if link.owed > 0 {
		if at := c.expectAnswer(link); at < before {
			c.tickAt(at)
		}
	}
}

func (c *Client) probeLinks() {
	next := never
	for _, link := range slices.Backward(c.links.open) {
		if c.now >= link.probeAt {
			if link.probes == maxProbes {
				c.condemn(link)
				continue
			}
			link.probes++
			link.probeAt = c.now + c.probeInterval(link)
			c.ping(link)
		}
		next = min(next, link.probeAt)
	}
	if next != never {
		c.tickAt(next)
	}
}

// condemn leaves the last word to the link's reader. In a process that is short
// of CPU, timers run sooner than readers, and the pings may have been answered.
// Giving up would then send everything again, and make the process later still.
func (c *Client) condemn(link *link) {
	link.condemned, link.probeAt = true, never
	if link.socket.SetReadDeadline(time.Now()) != nil {
		link.Break()
	}
}

// readFailed takes the error with which a link's reader has ended.
func (c *Client) readFailed(link *link, err error) {
	if link.condemned && !link.closed {
		c.links.silences = min(c.links.silences+1, maxSilences)
		c.shun(link.node, shunTime)
		err = errSilent
	}
	c.linkFailed(link, fmt.Errorf("reading from %s: %w", link.node.addr, err))
}
