package shard

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/parcelwise/waybill/internal/membership"
	"github.com/parcelwise/waybill/internal/wire"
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
	// unwilling is set if its last answer said that it would refuse a hand-over.
	unwilling bool
}

func (c *confirmations) of(id membership.ReplicaID) *confirmation {
	i := slices.IndexFunc(c.heard, func(heard confirmation) bool { return heard.from == id })
	if i < 0 {
		i, c.heard = len(c.heard), append(c.heard, confirmation{from: id})
	}
	return &c.heard[i]
}

// askToConfirm sends heartbeats for the reads that have arrived since it last did.
func (r *Replica) askToConfirm() {
	c := &r.reign.confirmations
	if !r.owner.AskToConfirm(c.asked + 1) {
		return
	}
	c.asked++
	for _, m := range r.state.Group.Members {
		r.sendHeartbeat(m.ID, 0)
	}
	r.confirm(r.state.Replica, c.asked)
}

// takeConfirmation takes the number out of an answer to a heartbeat.
func (r *Replica) takeConfirmation(m *wire.RaftMessage) {
	from := membership.ReplicaID(m.From)
	_, member := r.state.Group.Member(from)
	if member && r.role == raft.StateLeader && m.Term == r.log.Hard.Term && len(m.Context) == numberSize {
		r.reign.confirmations.of(from).unwilling = m.Reject
		r.confirm(from, binary.LittleEndian.Uint64(m.Context))
	}
	m.Context, m.Reject = nil, false
}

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
