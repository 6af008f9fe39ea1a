package shard

import (
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/model/call"
)

// These ask the processor for the memory that a replica is about to need, and change nothing.

// FlushPasses is how many pointers deep PrefetchFlush goes.
const FlushPasses = 1 + owner.AppliedPasses

// The next four read nothing of the replica. Without the test for nil, the compiler would make its own, by a load that waits.

// PrefetchAppend is for an append from the leader.
func (r *Replica) PrefetchAppend() {
	if r != nil {
		prefetch.Between(r, &r.state.Group)
		r.raft.Prefetch()
	}
}

// PrefetchAnswer is for a follower's acknowledgement.
func (r *Replica) PrefetchAnswer() {
	if r != nil {
		prefetch.Object(&r.roster)
		r.raft.Prefetch()
		r.raft.PrefetchLead()
	}
}

// PrefetchLeader is for a call, or a Flush.
func (r *Replica) PrefetchLeader() {
	if r != nil {
		r.PrefetchAppend()
		r.raft.PrefetchLead()
		prefetch.Object(&r.doubt.active)
		prefetch.Between(&r.leader, &r.leader.transfer.next)
		prefetch.Object(&r.leader.move.briskUntil)
	}
}

// PrefetchGroup is for a heartbeat or its answer, after PrefetchLeader.
func (r *Replica) PrefetchGroup() {
	if r != nil {
		prefetch.Object(&r.state.Group.Members)
		prefetch.Object(&r.election.doubt)
	}
}

// PrefetchCommitted is for applying entries, once the replica has heard of a commit. Its log's end must have been prefetched.
func (r *Replica) PrefetchCommitted(commit uint64) {
	committed := r.raft.Committed(commit)
	for i := range min(len(committed), 32) {
		committed[i].Prefetch()
	}
}

// RestatePasses is how many pointers deep PrefetchRestate goes.
const RestatePasses = 3

// PrefetchRestate is for a checkpoint, which logs the unapplied entries again and encodes the summary.
func (r *Replica) PrefetchRestate(pass int) {
	switch {
	case r == nil:
	case pass == 0:
		prefetch.Between(r, &r.raft)
		r.raft.Prefetch()
	case pass == 1:
		prefetch.Slice(r.Log().Unapplied())
		prefetch.Slice(r.state.Group.Members)
		prefetch.Slice(r.state.Group.Placement.Nodes)
	default:
		r.PrefetchCommitted(r.raft.Last().Index)
	}
}

// PrefetchOwner is for a message that may reach the owner.
func (r *Replica) PrefetchOwner() {
	r.leader.ownership.owner.Prefetch()
	prefetch.Slice(r.state.Group.Members)
	prefetch.Slice(r.leader.ownership.confirmations.heard)
}

// PrefetchConfirmed follows PrefetchOwner, for the answer to a heartbeat.
func (r *Replica) PrefetchConfirmed(pass int) {
	if o := r.leader.ownership.owner; o != nil {
		o.PrefetchConfirmed(pass)
	}
}

// PrefetchSubmit is for Submit and the proposal that follows, or else for forwarding the call.
func (r *Replica) PrefetchSubmit(pass int, c *call.Call) {
	if o := r.leader.ownership.owner; o != nil {
		o.PrefetchSubmit(pass, &r.roster.env.Owners, c)
		if pass == 0 {
			r.Log().PrefetchEnd()
		}
	} else if pass == 0 {
		c.PrefetchRequest()
	}
}

// PrefetchFlush is for the entries that Flush will apply.
func (r *Replica) PrefetchFlush(pass int) {
	o, committed := r.leader.ownership.owner, r.raft.Committed(0)
	switch pass {
	case 0:
		o.Prefetch()
		r.Log().PrefetchEnd()
		return
	case 1:
		r.PrefetchCommitted(0)
	}
	if o != nil && len(committed) > 0 {
		o.PrefetchApplied(pass - 1)
	}
}
