package shard

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/membership"
)

// propose passes the owner's new entries and reads to Raft.
func (r *Replica) propose() {
	if r.owner == nil {
		return
	}
	r.spareTheLink()
	if err := r.owner.Propose(r.linger(), r.proposeEntry); err != nil {
		r.resign()
		return
	}
	r.askToConfirm()
}

// spareTheLink holds the owner back if a follower that it cannot do without
// answers late. With a replica to spare, the lease is left to lapse instead, so
// that nodes with better links take over.
func (r *Replica) spareTheLink() {
	peers, group := r.env.Peers, &r.state.Group
	if !peers.AnyLost() {
		return
	}
	lost := func(m membership.Member) bool { return m.Votes() && peers.Lost(m.ID.Node()) }
	keepsUp := func(m membership.Member) bool {
		return m.ID == r.state.Replica || peers.Prompt(m.ID.Node()) && peers.LiveFor(m.ID.Node(), calmTime)
	}
	if slices.ContainsFunc(group.Members, lost) && !group.HasMajority(keepsUp) {
		r.owner.HoldBack()
	}
}

func (r *Replica) proposeEntry(data []byte) error {
	if r.isSteady() && r.replicate(data) {
		return nil
	}
	return r.library().Propose(data)
}

// linger is how long an entry may wait for more writes: not at all on a shard
// so quiet that none is likely to come.
func (r *Replica) linger() time.Duration {
	const worthwhileWrites = 0.2
	if r.reign.load*r.env.Linger.Seconds() < worthwhileWrites {
		return 0
	}
	return r.env.Linger
}

// Lingering returns when the owner opened an entry that waits for more writes.
// The replica must be flushed once Env.Linger has passed since then.
func (r *Replica) Lingering() (opened time.Duration, ok bool) {
	if r.owner == nil {
		return 0, false
	}
	return r.owner.Lingering()
}
