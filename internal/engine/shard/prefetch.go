package shard

import (
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/model/call"
)

// These ask the processor for the memory that a replica is about to need, and change nothing.

// SubmitPasses and FlushPasses are how many pointers deep PrefetchSubmit and PrefetchFlush go.
const SubmitPasses, FlushPasses = 2, 1 + owner.AppliedPasses

// PrefetchRaft is for Step. It reads nothing of the replica.
func (r *Replica) PrefetchRaft() { prefetch.Between(r, &r.leader) }

// PrefetchOwner is for a message that may reach the owner.
func (r *Replica) PrefetchOwner() {
	prefetch.Object(r.leader.ownership.owner)
	prefetch.Slice(r.state.Group.Members)
}

// PrefetchSubmit is for Submit, and the proposal that follows.
func (r *Replica) PrefetchSubmit(pass int, c *call.Call) {
	switch o := r.leader.ownership.owner; {
	case o == nil:
	case pass == 0:
		prefetch.Object(o)
		prefetch.String(c.Request.Key())
		r.Log().PrefetchEnd()
	default:
		o.PrefetchSubmit(c)
	}
}

// PrefetchFlush is for the entries that Flush will apply.
func (r *Replica) PrefetchFlush(pass int) {
	o, committed := r.leader.ownership.owner, r.raft.Committed()
	switch pass {
	case 0:
		prefetch.Object(o)
		prefetch.Slice(committed)
		r.Log().PrefetchEnd()
		return
	case 1:
		for i := range min(len(committed), 32) {
			prefetch.Slice(committed[i].Data)
		}
	}
	if o != nil && len(committed) > 0 {
		o.PrefetchApplied(pass - 1)
	}
}
