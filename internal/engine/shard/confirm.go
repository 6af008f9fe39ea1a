package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/membership"
)

// Reads are confirmed by heartbeats. Each carries the number of the owner's
// latest request for confirmation, and a follower that is still in the owner's
// term sends the number back. The library's own way is the same, but its numbers
// would start again each time it is woken, and an old answer would pass for a new one.

const numberSize = 8

// confirmations lasts for one term.
type confirmations struct {
	asked uint64
	// heard has the highest number that each member has sent back.
	heard []confirmation
}

type confirmation struct {
	from   membership.ReplicaID
	number uint64
}

func (c *confirmations) of(id membership.ReplicaID) *confirmation {
	i := slices.IndexFunc(c.heard, func(heard confirmation) bool { return heard.from == id })
	if i < 0 {
		i = len(c.heard)
		c.heard = append(c.heard, confirmation{from: id})
	}
	return &c.heard[i]
}

// askToConfirm sends heartbeats for the reads that have arrived since it last did.
func (r *Replica) askToConfirm() {
	c := &r.reign.confirmations
	if !r.owner.HasNewReads() || !r.roomForReads() {
		return
	}
	c.asked++
	r.owner.AskToConfirm(c.asked)
	for _, m := range r.state.Group.Members {
		r.sendHeartbeat(m.ID, 0)
	}
	r.confirm(r.state.Replica, c.asked)
}

// confirm notes a member's answer, and tells the owner once a majority has given it.
func (r *Replica) confirm(from membership.ReplicaID, number uint64) {
	c := &r.reign.confirmations
	heard := c.of(from)
	if number <= heard.number {
		return
	}
	heard.number = number
	agrees := func(m membership.Member) bool { return c.of(m.ID).number >= number }
	if r.owner != nil && r.state.Group.HasMajority(agrees) {
		r.owner.Confirmed(number)
	}
}
