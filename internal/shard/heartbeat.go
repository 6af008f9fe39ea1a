package shard

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/cluster"
	"github.com/parcelwise/waybill/internal/membership"
	"github.com/parcelwise/waybill/internal/wire"
)

// sendHeartbeat sends one of Raft's heartbeats, with news in the fields that Raft leaves unused.
func (r *Replica) sendHeartbeat(m *pb.Message) {
	// A leader without a lease must not keep the few that it reaches from voting for another.
	if r.owner == nil && !r.holdsLease() {
		return
	}
	// This tells a follower how far it has to go.
	m.Index = new(r.log.Hard.Commit)
	// A member gets a vote, or a commit index, only after it has acknowledged something.
	if to, _ := r.state.Group.Member(membership.ReplicaID(m.GetTo())); to.Votes() || m.GetCommit() > 0 {
		m.LogTerm = new(uint64(to.Disk))
	}
	r.send(m)
}

// HeldBy reports whether a message shows that its addressee was once durable on the disk.
func HeldBy(m *pb.Message, disk cluster.DiskID) bool {
	return m.GetType() == pb.MsgHeartbeat && cluster.DiskID(m.GetLogTerm()) == disk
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
		to, from := uint64(follower), uint64(r.state.Replica)
		r.sendHeartbeat(&pb.Message{Type: pb.MsgHeartbeat.Enum(), To: &to, From: &from, Term: new(r.log.Hard.Term)})
	}
	return true
}

// ToldLeadsNot frees the replica to vote, as its leader of that term has given up.
func (r *Replica) ToldLeadsNot(from cluster.NodeID, term uint64) {
	if r.leader.Node() == from && r.log.Hard.Term == term {
		r.forgetLeader()
	}
}
