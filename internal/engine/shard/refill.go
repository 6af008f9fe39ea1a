package shard

import "github.com/parcelwise/waybill/internal/engine/membership"

// standingRefill returns the group's promise not to move to some nodes, if it can't have been taken back unseen.
//
// If the refill was called off, all voters but the lost one have logged that before the promise ended. If it was finished,
// the successor or those voters have logged all that followed. So each of them must answer from its own disk.
func (q inquiry) standingRefill() membership.Refill {
	promise := q.group.Refill
	successor, refilling := q.group.Member(promise.Successor)
	if !refilling || !q.group.KeepsRefill(q.logged) {
		return membership.Refill{}
	}
	for _, m := range q.group.Members {
		node := m.ID.Node()
		w, heard := q.words[node]
		switch {
		case m.ID == q.state.Replica, m != successor && (node == successor.ID.Node() || !m.Votes()):
		case m == successor && heard && w.Replica < m.ID && q.env.Peers.Mark(node).Disk == m.Disk: // It has yet to get its copy.
		case !q.spoke(m) || q.waived(node) || w.Changing && (w.Logged == nil || !q.group.KeepsRefill(w.Logged)):
			return membership.Refill{}
		}
	}
	return promise
}
