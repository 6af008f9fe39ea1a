package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// These are the host's ways to steer the library. All but SendMore, EachProgress and AllFollowers leave the fast path.

// Campaign starts an election, with a pre-vote. It does nothing for a replica that has no vote.
func (r *Raft) Campaign() { _ = r.slowPath().Campaign() }

// ForgetLeader frees a follower to vote.
func (r *Raft) ForgetLeader() {
	_ = r.slowPath().ForgetLeader() // It fails only with lease-based reads, which are off.
	// The library reports only changes. If it heard the same leader again before the
	// next Advance, it would report nothing, and follow a leader that we know nothing of.
	r.Settle()
}

// Settle advances until Role and Leader are up to date. The replica must not lead.
func (r *Raft) Settle() {
	for r.Advance() {
	}
}

// Reconsider takes again a message that Host.MayVote had turned away.
func (r *Raft) Reconsider(m *pb.Message) { r.stepLibrary(m) }

// MoveToTerm makes the replica a follower in a later term, in which it has not voted.
func (r *Raft) MoveToTerm(term uint64) {
	// Any message of a later term does that.
	self := uint64(r.self())
	r.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &self, To: &self, Term: &term})
}

// LearnCommit takes another replica's word that it has applied an entry, if
// that commits a change of members here. A replica with a leader waits for that one's word.
func (r *Raft) LearnCommit(from membership.ReplicaID, applied raftlog.EntryID) {
	isNews := func(e raftlog.Entry) bool {
		return e.ChangesMembers() && e.Index > r.log.Hard.Commit && e.Index <= applied.Index
	}
	if slices.ContainsFunc(r.log.Unapplied(), isNews) {
		r.LearnAnyCommit(from, applied)
	}
}

// LearnAnyCommit is LearnCommit for entries of any kind.
func (r *Raft) LearnAnyCommit(from membership.ReplicaID, applied raftlog.EntryID) {
	if r.leader != 0 || applied.Index <= r.log.Hard.Commit || !r.log.Contains(applied) {
		return
	}
	// The library takes a commit index only from a leader, so the sender plays one for a moment.
	heartbeat := r.messageFrom(from, pb.MsgHeartbeat)
	heartbeat.Commit = &applied.Index
	r.step(heartbeat)
	r.ForgetLeader()
}

// TransferLeadership asks a member to take the leader's place. Until then proposals fail.
func (r *Raft) TransferLeadership(to membership.ReplicaID) {
	r.probing = true
	r.slowPath().TransferLeader(uint64(to))
}

// AbortTransfer ends a leadership transfer.
func (r *Raft) AbortTransfer() { r.slowPath().TransferLeader(uint64(r.self())) }

// MayChangeMembers reports whether the library would accept a change of members.
// Until it has applied the log that it started with, it drops one without a word.
// That log may have been cut short since, by another leader.
func (r *Raft) MayChangeMembers() bool {
	r.FallBack()
	return r.log.Applied() >= min(r.fallback.last, r.Last().Index)
}

// ProposeMembers proposes a group that is one planned step from the present one.
func (r *Raft) ProposeMembers(next *membership.Group) error {
	return r.slowPath().ProposeConfChange(r.group.ChangeTo(next))
}

// ApplyChange returns the members after an entry that changes them, and tells the library.
func (r *Raft) ApplyChange(e *raftlog.Entry) (membership.Group, error) {
	change, group, err := ReadChange(e)
	if err != nil {
		return group, err
	}
	return group, r.library.ApplyConfChange(change).Equivalent(group.ConfState())
}

// ReadChange returns the change of members in an entry, and the group that it leads to.
func ReadChange(e *raftlog.Entry) (*pb.ConfChangeV2, membership.Group, error) {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		return nil, membership.Group{}, err
	}
	group, err := membership.Changed(change)
	return change, group, err
}

// SendMore prompts a leader to send a member what it lacks.
func (r *Raft) SendMore(to membership.ReplicaID) {
	if !r.OnFastPath() {
		r.stepFrom(to, pb.MsgHeartbeatResp, 0)
	} else if f := r.lead.find(to); f != nil {
		r.feed(f)
	}
}

// SnapshotInstalled tells a leader that a member's disk now holds the state up to index.
func (r *Raft) SnapshotInstalled(at membership.ReplicaID, index uint64) {
	// It waits as the member's own acknowledgement would, since any of those has the library count our whole log as synced.
	m := r.messageFrom(at, pb.MsgAppResp)
	m.Index, r.probing = &index, true
	r.stepOrHold(m)
}

// EachProgress shows a leader how far each member has got, on either path.
func (r *Raft) EachProgress(visit func(membership.ReplicaID, tracker.Progress)) {
	if !r.OnFastPath() {
		r.library.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			visit(membership.ReplicaID(id), progress)
		})
		return
	}
	for _, m := range r.group.Members {
		progress := tracker.Progress{State: tracker.StateProbe, Next: r.Last().Index + 1, IsLearner: !m.Votes()}
		if m.ID == r.self() {
			progress.State, progress.Match = tracker.StateReplicate, r.synced()
		} else if f := r.lead.find(m.ID); f != nil {
			progress = tracker.Progress{State: tracker.StateReplicate, Match: f.match, Next: f.sent + 1, MsgAppFlowPaused: r.isFull(f)}
		}
		visit(m.ID, progress)
	}
}

// AllFollowers reports whether all those that a leader on the fast path sends entries to pass a test.
func (r *Raft) AllFollowers(test func(membership.ReplicaID) bool) bool {
	for i := range r.lead.count {
		if !test(r.lead.all[i].id) {
			return false
		}
	}
	return true
}

// StepDown makes a leader a follower in the same term.
func (r *Raft) StepDown() {
	if r.OnFastPath() {
		r.role, r.leader = raft.StateFollower, 0
		r.FallBack()
		r.host.RoleChanged(raft.StateLeader)
		return
	}
	// The library steps down only when a whole check of its majority has heard from nobody.
	library := r.library
	for range 2 * QuorumTicks {
		if library.BasicStatus().RaftState == raft.StateLeader {
			library.Tick()
		}
	}
}
