package shard

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Nearly all of a replica's life is Raft's simplest case: one leader, the same
// members, and each append following the last. The library spends ten times
// what that needs, so a replica in that case lets go of the library and is
// steady. It speaks the same protocol, and its peers cannot tell.
//
// A steady replica never votes, changes its term, truncates its log or changes
// its members. For anything but the next append or heartbeat it wakes the
// library again: see wake.go.

// steady is all that a steady replica keeps beside its log.
type steady struct {
	// spell counts the times that the replica has become steady.
	spell uint32
	// due is set by a tick. Looking no oftener keeps a troubled replica from going to and fro.
	due bool
	// synced is how far this node's disk is known to hold the log.
	synced uint64
	// commit is how far a follower has heard that the log is committed.
	commit uint64
	// lead is for a leader only.
	lead steadyLead
}

// steadyMark stands for a steady replica's log up to an index, on its way to the disk.
type steadyMark struct {
	spell uint32
	// leader is owed an acknowledgement in this term, unless it is 0.
	leader      membership.ReplicaID
	term, index uint64
}

func (r *Replica) isSteady() bool { return r.raft == nil }

// maybeGoSteady makes the replica steady if it can be. The library must have no work left.
func (r *Replica) maybeGoSteady() {
	changesMembers := func(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal }
	applied := r.state.Applied.Index
	switch {
	case r.doubt != nil || r.env.Caution != Trusting || r.awaitsSync() || r.wantsFetch:
		return
	case r.log.Hard.Commit != applied || slices.ContainsFunc(r.log.Unapplied(), changesMembers):
		return
	}

	next := steady{spell: r.steady.spell + 1, synced: applied, commit: applied}
	ordinary := r.role == raft.StateFollower && r.leaderIsLive()
	if r.role == raft.StateLeader {
		next.lead, ordinary = r.planSteadyLead()
	}
	if !ordinary {
		return
	}
	r.raft, r.steady = nil, next
	if len(r.log.Unapplied()) > 0 {
		r.markLog(0)
	}
}

// stepSteady takes a message, and returns false if it is one for the library.
func (r *Replica) stepSteady(m *wire.RaftMessage) bool {
	switch {
	case m.Term != r.log.Hard.Term:
		return false
	case r.role == raft.StateLeader:
		// A follower whose disk has stalled may still answer heartbeats, and the library could do nothing for it.
		stalled := m.Type == pb.MsgHeartbeatResp && !r.env.Peers.Live(membership.ReplicaID(m.From).Node())
		return r.steady.lead.step(m) || stalled
	default:
		return r.follow(m)
	}
}

// follow takes the leader's heartbeat, or the entries that come next.
func (r *Replica) follow(m *wire.RaftMessage) bool {
	s := &r.steady
	switch last := r.log.Last(); {
	case m.From != uint64(r.leader):
		return false
	case m.Type == pb.MsgHeartbeat:
		s.commit = max(s.commit, m.Commit)
		r.send(&wire.RaftMessage{Type: pb.MsgHeartbeatResp, To: m.From, Term: m.Term, Context: m.Context})
		return true
	case m.Type != pb.MsgApp || m.Index != last.Index || m.LogTerm != last.Term:
		return false
	}
	for _, e := range m.Entries {
		if e.GetType() != pb.EntryNormal {
			return false
		}
	}
	if len(m.Entries) > 0 {
		r.env.Batch.Append(r.log, m.Entries)
	}
	s.commit = max(s.commit, min(m.Commit, r.log.Last().Index))
	r.markLog(r.leader)
	return true
}

// markLog arranges for markSynced, once the log as it now stands is on disk.
func (r *Replica) markLog(leader membership.ReplicaID) {
	mark := steadyMark{spell: r.steady.spell, leader: leader, term: r.log.Hard.Term, index: r.log.Last().Index}
	r.env.Unsynced = append(r.env.Unsynced, Unsynced{Replica: r, mark: mark})
}

// markSynced reports whether the replica must be flushed.
func (r *Replica) markSynced(mark steadyMark) bool {
	if mark.leader != 0 {
		r.send(&wire.RaftMessage{Type: pb.MsgAppResp, To: uint64(mark.leader), Term: mark.term, Index: mark.index})
	}
	if mark.spell != r.steady.spell {
		return false
	}
	r.steady.synced = mark.index
	if !r.isSteady() {
		return r.releaseHeld()
	}
	return r.steadyCommit() > r.state.Applied.Index
}

// steadyCommit returns how far the log is both committed and on this node's disk.
func (r *Replica) steadyCommit() uint64 {
	commit := r.steady.commit
	if r.role == raft.StateLeader {
		commit = r.steady.lead.reached()
	}
	return min(commit, r.steady.synced)
}

func (r *Replica) applySteady() {
	if commit, applied := r.steadyCommit(), r.state.Applied.Index; commit > applied {
		r.log.Hard.Commit = commit
		r.apply(r.log.Unapplied()[:commit-applied])
	}
}
