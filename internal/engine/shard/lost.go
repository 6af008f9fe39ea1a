package shard

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Damage in the store takes part of a replica's applied state, but neither its log nor its vote. So it keeps its seat,
// stops following, and asks for a snapshot. That takes the place of its applied state, and its log stays as far as it goes on from there.
//
// One sound replica is enough, even if all the others are lost. They still vote, and take a new leader's first entry,
// so the sound one can become the owner. If its log is too short for that, it sends its snapshot all the same,
// and the receiver adds the entries that it had applied since (node/mend.go).
//
// A write may be in a lost replica's log alone, if another disk has gone back. So replicas in doubt wait for that log
// as for any other, and mend its replica meanwhile. Each applies as much of its own log as the lost one has.
// If no other disk is bad, one of them then has all that, and the mending needs no long log.

// Lose tells a replica that its applied state is not whole.
func (r *Replica) Lose() {
	if term := r.raft.Term(); r.raft.Leads() {
		for _, node := range r.roster.peerNodes() {
			r.roster.tell(node, wire.Message{Kind: wire.LeadsNot, Term: term})
		}
		r.leader.ownership.resign()
		r.raft.MoveToTerm(term + 1) // A lone voter steps down for nothing less.
	} else {
		r.Retire()
	}
	r.doubt.lost = true
}

// Lost reports whether the replica waits for a snapshot after Lose.
func (r *Replica) Lost() bool { return !r.raft.OnFastPath() && r.doubt.lost }

// askForSnapshot names no last entry, since a snapshot of any committed state will do.
func (r *Replica) askForSnapshot() {
	for _, node := range r.roster.peerNodes() {
		var known membership.ReplicaID
		for _, m := range r.state.Group.Members {
			if m.ID.Node() == node {
				known = max(known, m.ID)
			}
		}
		r.roster.tell(node, wire.Message{Kind: wire.Lost, ID: uint64(r.state.Replica), Term: uint64(known)})
	}
}

// HelpsToElect reports whether the replica is lost, and takes a message all the same.
func (r *Replica) HelpsToElect(m *wire.RaftMessage) bool {
	if !r.Lost() || r.doubt.active || r.doubt.distrustsDisk() {
		return false
	}
	switch m.Type {
	case pb.MsgPreVote, pb.MsgVote:
		return true
	case pb.MsgApp:
		return m.LogTerm < m.Term
	case pb.MsgHeartbeat:
		return r.raft.Last().Term < m.Term && m.Commit <= r.raft.Last().Index
	}
	return false
}

// stepLost leaves the replica without a leader. It therefore never counts as ready, and proves nothing to be fresh.
func (r *Replica) stepLost(m *wire.RaftMessage) (flush bool) {
	if r.shuns(m) || r.awaitsComparison(m) || len(m.Entries) > 0 && !r.roster.env.takesIn(m) {
		return false
	}
	r.raft.Step(m)
	r.raft.ForgetLeader()
	return true
}

// ToldLost has the owner send a snapshot. A replica that names its last entry
// declines a snapshot that its log has the end of, so the owner of a quiet shard must first get an entry further.
func (r *Replica) ToldLost(id membership.ReplicaID, last raftlog.EntryID) {
	switch m, member := r.state.Group.Member(id); {
	case !member || !r.Owns():
	case last.Before(r.state.Applied):
		r.leader.repair.wishForSnapshot(m)
	case r.raft.Last() == r.state.Applied:
		r.leader.ownership.logTime()
	}
}

// AskedToMend has any other sound replica send one, if there has long been no owner. No majority vouches for that sender,
// so the lost replica must know it as a member. A stranger may have been added by a copy of the cluster (stranger.go).
func (r *Replica) AskedToMend(id, known membership.ReplicaID) {
	m, member := r.state.Group.Member(id)
	ownerless := r.Leads() && !r.Owns() || r.raft.Leader() == 0 && r.election.silence >= timeout.Leader
	if member && known == r.state.Replica && ownerless && !r.doubt.silences() && !r.Superseded() {
		r.doubt.askHowFar(id.Node())
		r.leader.repair.wishToMend(m)
	}
}

func (r *repair) wishToMend(m membership.Member) {
	if r.isLive(m) && !slices.Contains(r.mending, m.ID) && !slices.Contains(r.sending, m.ID) {
		r.mending = append(r.mending, m.ID)
		r.env.Wishes = append(r.env.Wishes, SnapshotWish{repair: r, To: m.ID, mends: true})
	}
}

// MendsWith reports whether the replica is lost, and its log goes on from a snapshot that has all that it had applied.
func (r *Replica) MendsWith(applied raftlog.EntryID) bool {
	return r.Lost() && applied.Index >= r.state.Applied.Index && r.Log().Contains(applied)
}

// SharesHistory reports whether a summary is of the same history, as far as terms can show.
// A copy of the cluster may have added a stranger, so one that is no member must be at a point that this replica has passed.
func (r *Replica) SharesHistory(other *Summary) bool {
	_, member := r.state.Group.Member(other.Replica)
	ours, theirs := r.doubt.past(), other.Past()
	passed := ours.generation == theirs.generation && theirs.applied <= ours.applied && ours.reaches(theirs)
	return (member || passed) && !ours.forksFrom(theirs) && !theirs.outruns(ours)
}
