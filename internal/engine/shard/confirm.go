package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/membership"
)

// Reads are confirmed by heartbeats. Each carries the number of the owner's
// latest request for confirmation, and a follower that is still in the owner's
// term sends the number back. The library's own way is the same, but its numbers
// would start again at each fall back, and an old answer would pass for a new one.

const numberSize = 8

// confirmations lasts for one term.
type confirmations struct {
	asked, confirmed uint64
	// heard has the highest number that each member has sent back.
	heard []confirmation
	// questions are those of proof.go.
	questions []question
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
func (o *ownership) askToConfirm() {
	c := &o.confirmations
	if !o.owner.HasNewReads() && !o.urged || !o.roomForReads() {
		return
	}
	o.urged = false
	c.asked++
	o.owner.AskToConfirm(c.asked)
	for _, m := range o.state.Group.Members {
		o.raft.Heartbeat(m.ID)
	}
	if o.confirm(o.state.Replica, c.asked) {
		o.propose() // A lone voter has served the reads, and some need an entry.
	}
}

// confirm notes a member's answer, and tells the owner once a majority has given it.
func (o *ownership) confirm(from membership.ReplicaID, number uint64) (told bool) {
	c := &o.confirmations
	heard := c.of(from)
	if number <= max(heard.number, c.confirmed) {
		return false
	}
	heard.number = number
	agrees := func(m membership.Member) bool { return c.of(m.ID).number >= number }
	if !o.owns() || !o.state.Group.HasMajority(agrees) {
		return false
	}
	c.confirmed = number
	o.owner.Confirmed(number)
	o.answerQuestions(false)
	return true
}
