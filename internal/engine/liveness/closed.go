package liveness

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A node may have closed its link to a peer, and then drops that peer's Raft messages: see package statement.
// Neither end counts the other as live meanwhile, as the two can make up no majority.

// ListenIf gives the table the test of whether the link to a node is open. Without one, all are.
func (t *Table) ListenIf(listens func(cluster.NodeID) bool) { t.listens = listens }

// mayShareShards is true of the nodes that we watch, and of those that watch us. The links to others may stay closed.
func (p *peer) mayShareShards(now time.Duration) bool { return p.watched || now < p.watchesUntil }

func (t *Table) noteClosed(p *peer) {
	closed := t.listens != nil && p.mayShareShards(t.now) && !t.listens(p.id)
	p.closed, p.owed = closed, p.owed || p.closed && !closed
}

// EachFellow calls visit for the nodes that may share a shard with us. An able one would be live, if the link were open.
func (t *Table) EachFellow(visit func(id cluster.NodeID, able bool)) {
	for _, p := range t.peers {
		if p.mayShareShards(t.now) {
			visit(p.id, p.inContact && p.condition.Fit)
		}
	}
}
