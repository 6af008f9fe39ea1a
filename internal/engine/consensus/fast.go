package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// OnFastPath reports whether the replica does without the library.
func (r *Raft) OnFastPath() bool { return r.library == nil }

// TryFastPath lets go of the library if nothing needs it. Advance must have no work left, and may have some afterwards.
func (r *Raft) TryFastPath(now time.Duration) {
	if r.OnFastPath() || r.fallback.holding || r.leader == 0 {
		return
	}
	if r.log.Hard.Commit != r.log.Applied() || slices.ContainsFunc(r.log.Unapplied(), raftlog.Entry.ChangesMembers) {
		return
	}
	r.commit, r.lead = r.log.Hard.Commit, fastLeader{}
	if r.Leads() {
		if !r.planFastLeader(now) {
			return
		}
		// The library would yet have counted the leader's own copy of the last entries.
		r.countCommit()
	}
	r.library = nil
}

// stepFast takes a message, unless it is one for the library. In its own term a follower hears from one leader only.
func (r *Raft) stepFast(m *wire.RaftMessage) (taken bool) {
	switch {
	case m.Term != r.Term():
		return false
	case r.Leads():
		return r.takeAnswer(m)
	case m.Type == pb.MsgHeartbeat:
		r.hearOfCommit(m.Commit)
		answer := r.env.compose(pb.MsgHeartbeatResp, r.self(), membership.ReplicaID(m.From), m.Term)
		answer.Context = m.Context
		r.host.Send(answer)
		return true
	default:
		return m.Type == pb.MsgApp && r.follow(m)
	}
}

// follow takes the leader's entries, if they come next.
func (r *Raft) follow(m *wire.RaftMessage) bool {
	last := r.Last()
	if m.Index != last.Index || m.LogTerm != last.Term || slices.ContainsFunc(m.Entries, raftlog.Entry.ChangesMembers) {
		return false
	}
	index := last.Index + uint64(len(m.Entries))
	r.hearOfCommit(min(m.Commit, index))
	r.env.Batch.Append(&r.log, m.Entries)
	r.env.promise(r.log.Shard, r.self(), r.leader, m.Term, index)
	return true
}

func (r *Raft) hearOfCommit(commit uint64) {
	r.commit = max(r.commit, commit)
	r.applyFast(0)
}

// applyFast applies what is committed and on this node's disk, and all up to an index
// that a majority holds without this node. It reports whether there was any.
func (r *Raft) applyFast(heldByOthers uint64) bool {
	applied, ready := r.log.Applied(), max(min(r.commit, r.synced()), heldByOthers)
	if ready < r.commit {
		r.awaitSync()
	}
	if ready <= applied {
		return false
	}
	r.log.Hard.Commit = ready
	r.apply(r.log.Unapplied()[:ready-applied])
	return true
}
