package shard

import (
	"time"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// A Barrier is the end of an owner's log at some moment. Once a later entry of the same term has
// committed, no other owner can have acknowledged a write before that moment. So applied state holds all that were.
type Barrier struct{ last raftlog.EntryID }

// RaiseBarrier has the owner log the time, and returns false if the replica is none. It must be flushed afterwards.
func (r *Replica) RaiseBarrier() (Barrier, bool) {
	if !r.Owns() {
		return Barrier{}, false
	}
	r.leader.ownership.logTime()
	return Barrier{r.raft.Last()}, true
}

// Passed reports whether the applied entries go beyond a barrier.
func (r *Replica) Passed(b Barrier) bool {
	return r.state.Applied.Term == b.last.Term && r.state.Applied.Index > b.last.Index
}

// SweptSince is the owner's, and true for any other replica.
func (r *Replica) SweptSince(moment time.Duration) bool {
	return !r.Owns() || r.leader.ownership.owner.SweptSince(moment)
}

// OwnedAfter returns a shard time. All entries with a later one are the present owner's.
func (r *Replica) OwnedAfter() uint64 { return r.leader.ownership.began }
