package client

import "math/rand/v2"

const (
	// maxTroubles is the most that silent and slow nodes count against the rest of their zone.
	maxTroubles = 4
	// cutOffTroubles is what a node counts that has said that it is cut off.
	cutOffTroubles = maxTroubles + 1
)

// bestToDial draws one of the nodes that have failed least, with their zones.
func (c *Client) bestToDial(avoid *node) *node {
	var best draw[*node]
	troubles := c.troublesByZone()
	for _, n := range c.cluster.nodes {
		rank := int(n.failures) + troubles[n.zone]
		if !c.suits(n, avoid) {
			if len(c.links.open) > 0 {
				continue // It is no better than what the client has.
			}
			rank += maxDoublings
		}
		if c.mayDial(n) {
			best.offer(n, rank)
		}
	}
	return best.choice
}

// bestOpen draws one of the suitable connections that are least likely to have
// failed unnoticed. Each wrong choice would cost a whole round of pings.
func (c *Client) bestOpen(avoid *node) *link {
	if len(c.links.open) == 0 {
		return nil
	}
	var best draw[*link]
	troubles := c.troublesByZone()
	for _, link := range c.links.open {
		rank := 2 * troubles[link.node.zone]
		if c.now-link.servedAt > maxProbes*probeEvery {
			rank++
		}
		if c.suits(link.node, avoid) {
			best.offer(link, rank)
		}
	}
	return best.choice
}

// troublesByZone counts the nodes that are shunned or cut off, or have not answered
// a dial yet. The nodes of a zone tend to fail together.
func (c *Client) troublesByZone() (troubles map[string]int) {
	for _, n := range c.cluster.nodes {
		cutOff := c.now < n.cutOffTo
		if !cutOff && !n.dialling && c.now >= n.shunnedTo {
			continue
		}
		if troubles == nil {
			troubles = map[string]int{}
		}
		if cutOff {
			troubles[n.zone] = cutOffTroubles
		} else if troubles[n.zone] < maxTroubles {
			troubles[n.zone]++
		}
	}
	return troubles
}

// draw chooses at random among the offers of the lowest rank. The clients of a
// failed node must not all choose the same.
type draw[T any] struct {
	choice     T
	rank, ties int
}

func (d *draw[T]) offer(candidate T, rank int) {
	if d.ties == 0 || rank < d.rank {
		d.rank, d.ties = rank, 0
	}
	if rank == d.rank {
		d.ties++
		if rand.N(d.ties) == 0 {
			d.choice = candidate
		}
	}
}
