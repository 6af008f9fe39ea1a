package client

import (
	"fmt"
	"slices"
	"time"
)

// A node that owes an answer and says nothing is pinged at each probeEvery, and
// given up after maxProbes pings. Pings are counted, and not time, so that a
// pause of this process is not blamed on the node.
const (
	probeEvery = 200 * time.Millisecond
	maxProbes  = 3
	// On a slow link the pings are a round trip apart, up to this.
	slowestProbe = time.Second

	// Each connection in a row that goes silent doubles the interval, up to this
	// often, so that a large write gets through a slow link in the end.
	maxSilences = 5
)

// probeInterval counts only the silences from before link was opened. When a
// zone is cut off, dozens of a hub server's links go silent together, and the
// last of them must be given up as quickly as the first.
func (c *Client) probeInterval(link *link) time.Duration {
	return min(max(probeEvery, link.roundTrip), slowestProbe) << min(link.silences, c.links.silences)
}

// timedPing measures a link's round trip. Its tag is 0 if there is none.
type timedPing struct {
	tag    uint64
	sentAt time.Duration
}

// checkRoundTrip follows a slow handshake with a ping. The node may only have
// been paused or busy, and its next silence must not be put down to a slow link.
func (c *Client) checkRoundTrip(link *link) {
	if link.roundTrip > probeEvery {
		ping := c.ping()
		link.timed = timedPing{tag: ping.Tag, sentAt: c.now}
		link.offer(ping, 0)
	}
}

// expectAnswer starts the watch on link, if it is not on, and returns the time of the next probe.
func (c *Client) expectAnswer(link *link) time.Duration {
	if link.probeAt == never {
		link.probeAt = c.now + c.probeInterval(link)
	}
	return link.probeAt
}

// heard notes a sign of life. Nothing else ends a watch: callers who give up
// early must not hide a dead node.
func (c *Client) heard(link *link) {
	link.probes, link.heardAt = 0, c.now
	watched := link.probeAt != never
	link.probeAt = never
	if link.owed > 0 {
		if at := c.expectAnswer(link); !watched {
			c.wakeAt(at)
		}
	}
}

func (c *Client) probeLinks() {
	next := never
	for _, link := range slices.Backward(c.links.open) {
		if c.now >= link.probeAt {
			if link.probes == maxProbes {
				c.links.silences = min(c.links.silences+1, maxSilences)
				c.shun(link.node, shunTime)
				c.linkFailed(link, fmt.Errorf("%s went silent", link.node.addr))
				continue
			}
			link.probes++
			link.probeAt = c.now + c.probeInterval(link)
			link.offer(c.ping(), 0)
		}
		next = min(next, link.probeAt)
	}
	if next != never {
		c.wakeAt(next)
	}
}
