package shard

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

const (
	// briskTime is how long after each step of a move the owner looks for the
	// next at every poll, and not only at every tick.
	briskTime = time.Second
	// maxLag is how many entries a member may lack and still count as caught up.
	maxLag = 32
	// maxDeparted bounds the replicas waiting to be told. Others ask again.
	maxDeparted = 8
)

// move is an owner's part in changing its shard's members.
type move struct {
	// proposed is set while a change is in the log and not applied.
	proposed   bool
	briskUntil time.Duration

	// unannounced is set from when a change is applied until entry settledAt is.
	// Before that, a restart may make the others forget that it committed.
	unannounced bool
	// departed replicas are told to delete themselves once entry settledAt is
	// applied. That entry carried the news that they are out to a majority.
	// Until then the rest might still need their votes.
	departed  []membership.ReplicaID
	settledAt uint64
}

func (r *Replica) situation() *membership.Situation {
	return &membership.Situation{
		Group:     &r.state.Group,
		Owner:     r.state.Replica,
		Placement: r.env.Map.Placements[r.state.Shard],
		Disk: func(node cluster.NodeID) cluster.DiskID {
			if !r.env.Peers.Live(node) {
				return 0
			}
			return r.env.Peers.Disk(node)
		},
		CaughtUp: r.caughtUp,
	}
}

func (r *Replica) caughtUp(m membership.Member) bool {
	caughtUp := m.ID == r.state.Replica
	r.eachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if id == m.ID && progress.State == tracker.StateReplicate && progress.Match+maxLag >= r.log.Hard.Commit {
			caughtUp = true
		}
	})
	return caughtUp && r.isLive(m)
}

// PlacedAnew tells the replica that its shard's placement has changed.
func (r *Replica) PlacedAnew() { r.reign.move.briskUntil = r.now() + briskTime }

// advanceMove takes the owner's next step toward the shard's placement.
func (r *Replica) advanceMove() {
	r.tellDeparted()
	if r.reign.move.proposed {
		return
	}
	switch step := r.situation().Plan(); {
	case step.Change != nil && !r.mayChangeMembers():
		r.reign.move.briskUntil = r.now() + briskTime
	case step.Change != nil:
		r.reign.move.proposed = r.library().ProposeConfChange(r.state.Group.ChangeTo(step.Change)) == nil
	case step.StepAside:
		r.stepAside()
	case r.now() < r.reign.move.briskUntil || r.isTurnToYield():
		r.yieldToPreferred()
	}
}

// regrouped follows up on a change that the leader has just applied.
func (r *Replica) regrouped(before *membership.Group) {
	move := &r.reign.move
	move.proposed, move.briskUntil = false, r.now()+briskTime
	move.unannounced, move.settledAt = true, r.log.Last().Index+1
	for _, m := range before.Members {
		r.AskedIfMember(m.ID)
	}
	for _, m := range r.state.Group.Members {
		if _, known := before.Member(m.ID); !known {
			r.wishForSnapshot(m)
		}
	}
}

// AskedIfMember makes the owner tell a replica that it was removed, if it was.
func (r *Replica) AskedIfMember(id membership.ReplicaID) {
	move := &r.reign.move
	if r.owner != nil && r.state.Group.Removed(id) && len(move.departed) < maxDeparted && !slices.Contains(move.departed, id) {
		move.departed = append(move.departed, id)
		move.briskUntil = r.now() + briskTime
	}
}

func (r *Replica) tellDeparted() {
	move := &r.reign.move
	switch {
	case len(move.departed) == 0 && !move.unannounced:
	case r.log.Last().Index < move.settledAt:
		r.owner.LogTime()
	case r.state.Applied.Index >= move.settledAt:
		for _, id := range move.departed {
			if id.Node() != r.state.Replica.Node() {
				r.env.Outbox.Send(id.Node(), &wire.Message{Kind: wire.Removed, Shard: r.state.Shard, ID: uint64(id)})
			}
		}
		move.departed, move.unannounced = nil, false
	}
}
