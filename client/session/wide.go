package session

import (
	"slices"
	"time"
)

// Over a long route that loses a packet in a thousand, one TCP connection carries about 300 writes a round trip.
// So a hub server that has more calls out to a distant node opens further connections to it, and sends each by the one that owes least.
const (
	// linkCalls is as many as a client has in flight by default, so an ordinary one never does this.
	linkCalls = 256
	// maxExtraLinks leaves most of a token's connections to others.
	maxExtraLinks = 3
	// refusedExtra is the pause after such a dial has failed. That is no trouble of the node's: the token may have no more.
	refusedExtra = 30 * time.Second
)

// emptiest returns the link for a call to a node that has one.
func (s *Session) emptiest(n *node, w *Call) *Link {
	least := n.link
	if len(n.extra) > 0 && w.earlier != nil && w.earlier.link != nil && w.earlier.link.node == n {
		return w.earlier.link
	}
	for _, link := range n.extra {
		if link.out.size < least.out.size {
			least = link
		}
	}
	if least.placesTaken() > linkCalls && len(n.extra) < maxExtraLinks && n.place.distance > 2*near {
		// If the node is what is behind, more connections would only take other clients' turns.
		if _, behind := least.throttle.size(s.config.MaxInFlight, s.now); !behind && s.now >= n.widenAt {
			s.links.dialOwner(n, s.now)
		}
	}
	return least
}

func (n *node) add(link *Link) {
	if n.link == nil {
		n.link = link
	} else {
		n.extra = append(n.extra, link)
	}
}

func (n *node) remove(link *Link) {
	if n.link != link {
		n.extra = slices.DeleteFunc(n.extra, func(other *Link) bool { return other == link })
	} else if n.link = nil; len(n.extra) > 0 {
		n.link, n.extra = n.extra[0], n.extra[1:]
	}
}

// closeOthers is for when one of a node's links has failed. Its calls must not wait for each of the rest to do so.
// One whose token has lapsed takes no calls, and still owes outcomes.
func (s *Session) closeOthers(n *node) {
	for _, link := range append([]*Link{n.link}, n.extra...) {
		if link != nil && link.lapsed == nil {
			s.closeLink(link)
		}
	}
}
