package shard

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// CatchUp brings old entries to a member that lags. They are read off the
// node's rounds, and the node paces the reads of all its shards together.
type CatchUp struct {
	*raftlog.Fetch
	replica *Replica
	to      membership.ReplicaID
}

// PlanFetch returns the fetch for the lagging member that is nearest to the end
// of the log. If there is none now, Raft's next attempt to send asks again.
func (r *Replica) PlanFetch() (CatchUp, bool) {
	c, from := CatchUp{replica: r}, uint64(0)
	r.eachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		m, _ := r.state.Group.Member(id)
		lags := progress.Next <= r.state.Applied.Index && !progress.MsgAppFlowPaused
		if r.Leads() && lags && progress.Next > from && r.mayCatchUp(m) && r.log.Has(progress.Next, r.env.LogStart) {
			c.to, from = m.ID, progress.Next
		}
	})
	r.wantsFetch = from != 0
	if r.wantsFetch {
		c.Fetch = r.log.Fetch(from, maxMessageSize)
	}
	return c, r.wantsFetch
}

// mayCatchUp spares a node that answers late: it is behind already, and more might cost it its
// leases. But if the shard commits nothing without the member, only a full link is a reason to wait.
func (r *Replica) mayCatchUp(m membership.Member) bool {
	peers, node := r.env.Peers, m.ID.Node()
	return r.isLive(m) && (peers.Prompt(node) || r.needs(m.ID) && peers.Room(node) > 0)
}

// Send sends what was read. The replica must be flushed afterwards.
func (c CatchUp) Send() error {
	r := c.replica
	r.wantsFetch = false
	return c.Finish(r.env.LogStart, func() {
		if r.Leads() {
			// This only prompts Raft to send.
			r.stepFrom(c.to, pb.MsgHeartbeatResp, 0)
		}
	})
}
