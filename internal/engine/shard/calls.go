package shard

import "github.com/parcelwise/waybill/internal/model/call"

// calls is what a replica keeps of its clients' calls, across reigns. The owner has those in progress.
type calls struct {
	// fresh is set if one was submitted since the last Flush.
	fresh bool
	// returned has those that an owner gave back when it resigned.
	returned []*call.Call
}

// Submit gives a call to the owner, and returns false if this replica is not the owner.
func (r *Replica) Submit(c *call.Call) bool {
	if r.owner == nil {
		return false
	}
	r.reign.requests++
	r.calls.fresh = true
	r.owner.Submit(c)
	return true
}

// HasNewCalls reports whether a call was submitted since the last Flush.
func (r *Replica) HasNewCalls() bool { return r.calls.fresh }

// TakeReturned returns the calls that need a new owner.
func (r *Replica) TakeReturned() []*call.Call {
	returned := r.calls.returned
	r.calls.returned = nil
	return returned
}
