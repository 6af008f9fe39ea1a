package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// fastPath is all that a replica on the fast path keeps beside its log.
type fastPath struct {
	// spell counts the times that the replica has entered the fast path.
	spell uint32
	// synced is how far this node's disk is known to hold the log.
	synced uint64
	// commit is how far a follower has heard that the log is committed.
	commit uint64
	// lead is for a leader only.
	lead fastLeader
}

// mark stands for the log up to an index, on its way to the disk.
type mark struct {
	spell uint32
	// leader is owed an acknowledgement in this term, unless it is 0.
	leader      membership.ReplicaID
	term, index uint64
}

// OnFastPath reports whether the replica does without the library.
func (r *Raft) OnFastPath() bool { return r.library == nil }

func changesMembers(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal }

// TryFastPath lets go of the library if nothing needs it. Advance must have no work left.
func (r *Raft) TryFastPath(now time.Duration) {
	applied := r.log.Applied()
	if r.OnFastPath() || r.awaitsSync() || r.log.Hard.Commit != applied || slices.ContainsFunc(r.log.Unapplied(), changesMembers) {
		return
	}
	next := fastPath{spell: r.fast.spell + 1, synced: applied, commit: applied}
	ordinary := r.leader != 0
	if r.Leads() {
		next.lead, ordinary = r.planFastLeader(now)
	}
	if !ordinary {
		return
	}
	r.library, r.fast = nil, next
	if len(r.log.Unapplied()) > 0 {
		r.markLog(0)
	}
}

// stepFast takes a message, and returns false if it is one for the library.
func (r *Raft) stepFast(m *wire.RaftMessage) bool {
	switch {
	case m.Term != r.Term():
		return false
	case r.Leads():
		// A follower whose disk has stalled may still answer heartbeats, and the library could do nothing for it.
		stalled := m.Type == pb.MsgHeartbeatResp && !r.host.Live(membership.ReplicaID(m.From))
		return r.fast.lead.step(m) || stalled
	default:
		return r.follow(m)
	}
}

// follow takes the leader's heartbeat, or the entries that come next.
func (r *Raft) follow(m *wire.RaftMessage) bool {
	f := &r.fast
	switch last := r.Last(); {
	case m.From != uint64(r.leader):
		return false
	case m.Type == pb.MsgHeartbeat:
		f.commit = max(f.commit, m.Commit)
		r.send(wire.RaftMessage{Type: pb.MsgHeartbeatResp, To: m.From, Term: m.Term, Context: m.Context})
		return true
	case m.Type != pb.MsgApp || m.Index != last.Index || m.LogTerm != last.Term:
		return false
	case slices.ContainsFunc(m.Entries, changesMembers):
		return false
	}
	if len(m.Entries) > 0 {
		r.env.Batch.Append(r.log, m.Entries)
	}
	f.commit = max(f.commit, min(m.Commit, r.Last().Index))
	r.markLog(r.leader)
	return true
}

// markLog arranges for markSynced, once the log as it now stands is on disk.
func (r *Raft) markLog(leader membership.ReplicaID) {
	mark := mark{spell: r.fast.spell, leader: leader, term: r.Term(), index: r.Last().Index}
	r.env.Unsynced = append(r.env.Unsynced, Unsynced{raft: r, mark: mark})
}

// markSynced reports whether there may be work for Advance.
func (r *Raft) markSynced(mark mark) bool {
	if mark.leader != 0 {
		r.send(wire.RaftMessage{Type: pb.MsgAppResp, To: uint64(mark.leader), Term: mark.term, Index: mark.index})
	}
	if mark.spell != r.fast.spell {
		return false
	}
	r.fast.synced = mark.index
	if !r.OnFastPath() {
		return r.releaseHeld()
	}
	return r.fastCommit() > r.log.Applied()
}

// fastCommit returns how far the log is both committed and on this node's disk.
func (r *Raft) fastCommit() uint64 {
	commit := r.fast.commit
	if r.Leads() {
		commit = r.fast.lead.reached()
	}
	return min(commit, r.fast.synced)
}

func (r *Raft) applyFast() bool {
	commit, applied := r.fastCommit(), r.log.Applied()
	if commit <= applied {
		return false
	}
	r.log.Hard.Commit = commit
	r.apply(r.log.Unapplied()[:commit-applied])
	return true
}
