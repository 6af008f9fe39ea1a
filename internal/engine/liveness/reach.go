package liveness

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Most of a node's links say little about those of one shard. So a node with a link that is very late
// tells its peers which of its links are so, and which are sound. Each shard can then find its best owner.

// cloggedBy is the lateness from which the two round trips of a forwarded call take half of its time.
const cloggedBy = timeout.Call / 4

// soundBelow is the lateness under which a link is so much better than a clogged one that it is worth an election.
const soundBelow = cloggedBy / 4

// Reach lists the watched peers whose links to a node have been clogged, or sound, for timeout.Lag. It is empty
// while none is clogged, so word from before a jam of all links calls none sound. It is never changed in place.
type Reach struct{ Clogged, Sound []cluster.NodeID }

// Append appends the encoding to buf.
func (r Reach) Append(buf []byte) []byte {
	for _, nodes := range [...][]cluster.NodeID{r.Clogged, r.Sound} {
		buf = codec.AppendUint(buf, len(nodes))
		for _, node := range nodes {
			buf = codec.AppendUint(buf, node)
		}
	}
	return buf
}

// ReadReach reads what Append wrote.
func ReadReach(r *codec.Reader) Reach {
	read := func() (nodes []cluster.NodeID) {
		for range r.Count() {
			nodes = append(nodes, cluster.NodeID(r.Uint()))
		}
		return nodes
	}
	return Reach{Clogged: read(), Sound: read()}
}

// Reach returns what a node last said of its links.
func (t *Table) Reach(id cluster.NodeID) Reach { return t.lookUp(id).reach }

func (t *Table) setReach(p *peer, r Reach) {
	if !slices.Equal(p.reach.Clogged, r.Clogged) || !slices.Equal(p.reach.Sound, r.Sound) {
		p.reach, t.reachChanged = r, true
	}
}

// grade is what a link has lately been like.
type grade struct {
	clogging evidence
	// clogged lasts until the link is late by less than soundBelow.
	clogged  bool
	soundFor time.Duration
}

// reviewReach takes the span of time since the last review.
func (t *Table) reviewReach(span time.Duration) {
	someClogged := false
	for _, p := range t.peers {
		g, by, counts := &p.grade, p.lateness.by, p.watched && p.inContact
		g.clogged = (g.clogging.weigh(by >= cloggedBy, span, timeout.Lag) || g.clogged && by >= soundBelow) && counts
		if g.soundFor += span; by >= soundBelow || !counts || !t.Recent(p.id) {
			g.soundFor = 0
		}
		someClogged = someClogged || g.clogged
	}
	var own Reach
	for _, p := range t.peers {
		if p.grade.clogged {
			own.Clogged = append(own.Clogged, p.id)
		} else if someClogged && p.grade.soundFor >= timeout.Lag {
			own.Sound = append(own.Sound, p.id)
		}
	}
	t.setReach(t.self, own)
}
