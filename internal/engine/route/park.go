package route

import (
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/digest"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
)

// parking holds calls in order of arrival while the shard has no owner.
type parking struct {
	calls []*call.Call
	// writes finds a parked write by its id, so that a client that retries
	// without pause adds nothing to what the next owner has to do.
	writes map[writeID]*call.Call
	// No call's deadline is before expiresAt. A backlog is polled often.
	expiresAt time.Duration
}

type writeID struct {
	client digest.Sum
	seq    uint64
}

func idOf(c *call.Call) writeID { return writeID{client: c.Brief().ClientID, seq: c.Brief().Seq} }

// Parked counts the calls that wait for an owner.
func (r *Router) Parked() int { return len(r.parked.calls) }

func (r *Router) park(c *call.Call) {
	p := &r.parked
	isWrite := c.Brief().IsWrite()
	if isWrite && r.merge(c, p.writes[idOf(c)]) {
		return
	}
	if r.env.Limits.Reached(limit.RoutedCalls, len(p.calls)) || r.env.ParkingFull {
		r.refuse(c, api.Cause_OVERLOADED, "too many requests are waiting for the shard's owner")
		return
	}
	r.env.Stats.Parks++
	r.env.Parked += c.Charge().Work
	p.calls, p.expiresAt = append(p.calls, c), min(p.expiresAt, c.Deadline)
	if isWrite {
		if p.writes == nil {
			p.writes = make(map[writeID]*call.Call)
		}
		p.writes[idOf(c)] = c
	}
}

// merge reports whether c is a copy of the parked call, and has been dealt with as one.
func (r *Router) merge(c, parked *call.Call) bool {
	if parked == nil || !parked.IsCopy(c) {
		return false
	}
	if r.env.Limits.Reached(limit.MergedCopies, parked.Copies()) {
		r.refuse(c, api.Cause_OVERLOADED, "many copies of this write are already waiting for the shard's owner")
		return true
	}
	r.env.Stats.Merges++
	parked.Join(c)
	return true
}

// Return takes back calls that were handed to this node's owner.
func (r *Router) Return(calls []*call.Call) {
	if len(calls) > 0 {
		r.ownedAt = r.now()
		r.reroute(calls)
	}
}

// reroute routes calls afresh, ahead of any that came later.
func (r *Router) reroute(calls []*call.Call) {
	for _, c := range calls {
		r.env.Parked += c.Charge().Work
	}
	if len(calls) > 0 {
		r.parked.calls, r.parked.expiresAt = append(calls, r.parked.calls...), 0
		r.release()
	}
}

// release dispatches, in order, the parked calls that can go now.
func (r *Router) release() {
	// Update runs often, so don't walk a long queue while nothing can move.
	owner, known := r.owner()
	if !known && r.Local != nil && !r.Local.Owns() && !r.env.Peers.Isolated() && !r.env.Peers.Overrun() && !r.hasRelay() {
		return
	}
	if known && len(r.parked.calls) > 0 && !r.parked.calls[0].Forwarded && !r.othersDoBetter(owner) && !r.env.MayForward(r.shard, owner) {
		return
	}
	r.unpark(r.dispatch)
}

func (r *Router) expireParked() {
	if r.now() < r.parked.expiresAt {
		return
	}
	next := time.Duration(math.MaxInt64)
	r.unpark(func(c *call.Call) bool {
		if r.now() < c.Deadline {
			next = min(next, c.Deadline)
			return false
		}
		_, known := r.owner()
		r.giveUp(c, api.Cause_NO_OWNER, "the shard has no owner at present", !known)
		return true
	})
	r.parked.expiresAt = next
}

// unpark offers each parked call to take, and keeps those that it turns down.
func (r *Router) unpark(take func(*call.Call) bool) {
	p := &r.parked
	p.calls = slices.DeleteFunc(p.calls, func(c *call.Call) bool {
		id, work := idOf(c), c.Charge().Work // The call is gone once take has answered it.
		if !take(c) {
			return false
		}
		r.env.Parked -= work
		if p.writes[id] == c {
			delete(p.writes, id)
		}
		return true
	})
	if len(p.calls) == 0 {
		*p = parking{}
	}
}
