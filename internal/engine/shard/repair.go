package shard

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// repair is a leader's part in bringing members up to date, from the log or by a snapshot.
type repair struct {
	roster
	raft *consensus.Raft
	move *move

	// These are set while the replica is among Env.Fetchers, in the line for replays, and reading.
	asked, awaitsTurn, fetching bool
	// replayingTo is a member whose replay has yet to reach the end of the log, or 0.
	replayingTo membership.ReplicaID
	// sending has the members that a snapshot is wished for or on its way to, and begun only the latter.
	sending, begun []membership.ReplicaID
	// mending is sending for the snapshots that need no leader (lost.go). It outlasts the term.
	mending []membership.ReplicaID
}

func (r *repair) endTerm() { r.sending, r.begun, r.replayingTo = nil, nil, 0 }

// wantFetch reports whether the replica must join Env.Fetchers.
func (r *repair) wantFetch() bool {
	first := !r.asked && !r.fetching
	r.asked = r.asked || first
	return first
}

// CatchUp brings old entries to a member that lags. They are read off the
// node's rounds, and the node paces the reads of all its shards together.
type CatchUp struct {
	*raftlog.Fetch
	repair *repair
	to     membership.ReplicaID
}

func (r *repair) planFetch(turn bool) (c CatchUp, waits bool) {
	if r.awaitsTurn = r.awaitsTurn && !turn; !turn {
		r.asked = false
	}
	if r.fetching {
		return c, false
	}
	c, from, log := CatchUp{repair: r}, uint64(0), r.raft.Log()
	r.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		m, _ := r.state.Group.Member(id)
		if progress.State == tracker.StateReplicate && progress.MsgAppFlowPaused {
			r.env.Owners.Limits.Hit(limit.InflightMessages)
		}
		lags := progress.Next <= r.raft.Readable() && !progress.MsgAppFlowPaused
		if r.raft.Leads() && lags && progress.Next > from && r.mayCatchUp(m) && log.MayHave(progress.Next, r.env.LogStart) {
			c.to, from = m.ID, progress.Next
		}
	})
	// A replay keeps its pace through the recent entries too, or all shards would end theirs in one burst.
	needed := from != 0 && r.spare(c.to) < 0
	switch {
	case from == 0:
	case log.Has(from, r.env.LogStart) && (needed || c.to != r.replayingTo):
		c.Fetch = log.Fetch(from, r.raft.Readable(), r.env.Owners.Limits)
	case turn || needed:
		c.Fetch, r.replayingTo = log.FetchOld(r.state.Replica.Generation(), from, r.raft.Readable(), r.env.Owners.Limits), c.to
	default:
		waits = !r.awaitsTurn
	}
	r.fetching, r.awaitsTurn = c.Fetch != nil, waits || r.awaitsTurn
	return c, waits
}

// mayCatchUp waits for room on the link, even for a member that the shard commits nothing without.
func (r *repair) mayCatchUp(m membership.Member) bool {
	return r.isLive(m) && r.env.Peers.Room(m.ID.Node()) > 0 && r.move.ownership.hasRoomFor(m.ID)
}

// To returns the member's node.
func (c CatchUp) To() cluster.NodeID { return c.to.Node() }

// Send sends what was read. The replica must be flushed afterwards.
func (c CatchUp) Send() error {
	r := c.repair
	r.fetching = false
	if c.to == r.replayingTo && !c.LeavesOld() {
		r.replayingTo = 0
	}
	return c.Finish(r.env.LogStart, func() {
		if r.raft.Leads() {
			r.raft.SendMore(c.to)
		}
	})
}
