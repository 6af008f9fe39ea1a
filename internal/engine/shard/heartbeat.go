package shard

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// sendHeartbeat sends one of Raft's heartbeats, for the library or for a steady leader.
func (r *Replica) sendHeartbeat(to membership.ReplicaID, commit uint64) {
	// A leader without a lease must not keep the few that it reaches from voting for another.
	if r.owner == nil && !r.holdsLease() {
		return
	}
	var number [numberSize]byte
	binary.LittleEndian.PutUint64(number[:], r.reign.confirmations.asked)
	m := wire.RaftMessage{
		Type:         pb.MsgHeartbeat,
		To:           uint64(to),
		Term:         r.log.Hard.Term,
		Commit:       commit,
		Context:      number[:],
		LeaderCommit: r.log.Hard.Commit,
	}
	// A member gets a vote, or a commit index, only after it has acknowledged something.
	if member, _ := r.state.Group.Member(to); member.Votes() || commit > 0 {
		m.HeldBy = member.Disk
	}
	r.send(&m)
}

// takeHeartbeatAnswer takes from an answer what is not for Raft.
func (r *Replica) takeHeartbeatAnswer(m *wire.RaftMessage) {
	from := membership.ReplicaID(m.From)
	_, member := r.state.Group.Member(from)
	if member && r.role == raft.StateLeader && m.Term == r.log.Hard.Term && len(m.Context) == numberSize {
		r.reign.handOver.noteAnswer(from, m.Unwilling)
		r.confirm(from, binary.LittleEndian.Uint64(m.Context))
	}
	// The library would take the number for one of its own.
	m.Context = nil
}

// askLeader is for when the leader's node is live, and yet the leader is silent or
// another replica stands. Leases are between nodes, and cannot show that a leader
// has lost its majority or its place. Silence alone may be a lost heartbeat.
func (r *Replica) askLeader() {
	question := &wire.Message{Kind: wire.StillLeads, Shard: r.state.Shard, ID: uint64(r.state.Replica), Term: r.log.Hard.Term}
	r.env.Outbox.Send(r.leader.Node(), question)
}

// Reassure answers a follower's question with a heartbeat. It returns false if the replica does not lead with a lease.
func (r *Replica) Reassure(follower membership.ReplicaID) bool {
	if !r.Leads() || !r.holdsLease() {
		return false
	}
	// One that was removed must go on to ask whether it is a member.
	if _, member := r.state.Group.Member(follower); member {
		r.sendHeartbeat(follower, 0)
	}
	return true
}

// ToldLeadsNot frees the replica to vote, as its leader of that term has given up.
func (r *Replica) ToldLeadsNot(from cluster.NodeID, term uint64) {
	if r.leader.Node() == from && r.log.Hard.Term == term {
		r.forgetLeader()
	}
}
