package shard

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// A replica counts only if it is on its member's disk, has caught up, and can vote now. Every all-clear
// to an operator rests on that: see package survey. No decision of Raft's does.

// commits has the commit index as this replica knew it at its last few ticks, the oldest first.
type commits [timeout.Behind / timeout.Tick]struct {
	index uint64
	at    time.Duration
}

func (c *commits) note(index uint64, now time.Duration) {
	copy(c[:], c[1:])
	c[len(c)-1].index, c[len(c)-1].at = index, now
}

// due returns how far a replica must have got, to lack nothing that is older than timeout.Behind.
func (c *commits) due(latest uint64, now time.Duration) uint64 {
	for _, then := range c {
		if then.at != 0 && now-then.at <= timeout.Behind {
			return then.index
		}
	}
	return latest
}

// commit returns the highest index that the replica knows to be committed.
func (r *Replica) commit() uint64 { return max(r.told, r.raft.Log().Hard.Commit) }

func (r *Replica) due() uint64 { return r.commits.due(r.commit(), r.roster.now()) }

// Behind reports whether the replica votes, and has for a while lacked entries that it knows to be committed.
func (r *Replica) Behind() bool {
	held := r.state.Applied.Index
	// A log that ends in an earlier term may have parted from the leader's.
	if last := r.raft.Last(); last.Term == r.raft.Term() {
		held = last.Index
	}
	return held < r.due() && r.roster.votes()
}

// Votes reports whether the replica takes itself for a voter of the shard's latest generation.
func (r *Replica) Votes() bool { return r.roster.votes() && !r.Superseded() }

// Rejoin is for a replica that may have missed anything. It is not Ready until it has heard a leader again.
func (r *Replica) Rejoin() { r.goal = 0 }

// counts reports whether a member of a shard that this replica leads is a voter to rely on.
func (r *Replica) counts(m membership.Member) bool {
	return m.Votes() && r.leader.tally.vouchesFor(m, r.due())
}

// Short reports whether fewer of the owner's voters count than it should have.
func (r *Replica) Short() bool {
	count := 0
	for _, m := range r.state.Group.Members {
		if r.counts(m) {
			count++
		}
	}
	return count < r.roster.env.Map.Replicas
}

// tally is what a leader has heard from the members in its term.
type tally struct {
	roster
	raft  *consensus.Raft
	heard []heard
}

type heard struct {
	id membership.ReplicaID
	// boot is that of its node when it last answered. A replica that is in doubt, or has lost
	// its state, is so from its node's start or from a relapse, and answers nothing.
	boot     identity.Mark
	relapses uint64
	// match outlasts Raft's own, which each fall back forgets.
	match uint64
}

func (t *tally) endTerm() { t.heard = nil }

func (t *tally) find(id membership.ReplicaID) *heard {
	if i := slices.IndexFunc(t.heard, func(h heard) bool { return h.id == id }); i >= 0 {
		return &t.heard[i]
	}
	return nil
}

func (t *tally) noteAnswer(from membership.ReplicaID) {
	if t.find(from) == nil {
		t.heard = append(t.heard, heard{id: from})
	}
	h := t.find(from)
	h.boot, h.relapses = t.env.Peers.Mark(from.Node()), t.env.Peers.Condition(from.Node()).Relapses
}

func (t *tally) tick() {
	t.heard = slices.DeleteFunc(t.heard, func(h heard) bool {
		_, member := t.state.Group.Member(h.id)
		return !member
	})
	t.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if h := t.find(id); h != nil {
			h.match = max(h.match, progress.Match)
		}
	})
}

// vouchesFor reports whether a member takes part now, and its disk holds the log up to an index.
func (t *tally) vouchesFor(m membership.Member, index uint64) bool {
	var match uint64
	if m.ID != t.state.Replica {
		h := t.find(m.ID)
		if h == nil || !h.boot.SameBoot(t.env.Peers.Mark(m.ID.Node())) || h.relapses != t.env.Peers.Condition(m.ID.Node()).Relapses {
			return false
		}
		match = h.match
	}
	t.raft.EachProgress(func(id membership.ReplicaID, progress tracker.Progress) {
		if id == m.ID {
			match = max(match, progress.Match)
		}
	})
	return match >= index && t.isLive(m)
}
