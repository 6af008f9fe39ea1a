package shard

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/cluster"
	"github.com/parcelwise/waybill/internal/membership"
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
