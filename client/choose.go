package client

import "math/rand/v2"

// maxTroubles is the most that a zone's troubles count against its other nodes.
const maxTroubles = 4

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

// troublesByZone counts the nodes that are shunned, or have not answered a dial
// yet. The nodes of a zone tend to fail together.
func (c *Client) troublesByZone() (troubles map[string]int) {
	for _, n := range c.cluster.nodes {
		if n.dialling || c.now < n.shunnedTo {
			if troubles == nil {
				troubles = map[string]int{}
			}
			troubles[n.zone] = min(troubles[n.zone]+1, maxTroubles)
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
