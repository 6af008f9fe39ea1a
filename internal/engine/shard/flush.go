package shard

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Unsynced holds a replica's votes and acknowledgements, its own included,
// which may count only once what they speak of is on disk.
type Unsynced struct {
	Replica   *Replica
	responses []*pb.Message
	// mark takes their place if the replica was steady.
	mark steadyMark
}

// Synced delivers the responses, and reports whether the replica must be flushed.
func (u Unsynced) Synced() (flush bool) {
	r := u.Replica
	if r.closed {
		return false
	}
	if u.mark.spell != 0 {
		return r.markSynced(u.mark)
	}
	for _, m := range u.responses {
		flush = r.deliver(m) || flush
	}
	return flush
}

// deliver passes on a response, and reports whether it was for the library here.
func (r *Replica) deliver(m *pb.Message) bool {
	switch {
	case m.GetTo() != uint64(r.state.Replica):
		r.sendForLibrary(m)
	case !r.isSteady():
		r.step(m)
		return true
	}
	return false
}

// Flush proposes what the owner has decided, and carries out all that Raft asks for.
func (r *Replica) Flush() {
	r.calls.fresh = false
	if r.isSteady() {
		r.applySteady()
	}
	r.propose()
	r.obeyLibrary()
	if r.role == raft.StateLeader && r.owner == nil {
		r.maybeReign()
		r.obeyLibrary() // The leader may have handed over instead.
	}
	if r.steady.due && !r.isSteady() {
		r.maybeGoSteady()
	}
	r.steady.due = false
}

func (r *Replica) obeyLibrary() {
	for !r.isSteady() && r.raft.HasReady() {
		r.handle(r.raft.Ready())
		r.propose()
	}
}

func (r *Replica) send(m *wire.RaftMessage) {
	self := r.state.Replica
	m.From = uint64(self)
	switch m.Type {
	case pb.MsgPreVote, pb.MsgPreVoteResp:
		m.Context = r.commitNews()
	case pb.MsgHeartbeatResp:
		m.Unwilling = !r.mayTakeOver()
	}
	to := membership.ReplicaID(m.To).Node()
	// A node that we have not heard from has not yet had its say about our disk.
	if r.env.Peers.Answered(to) && to != self.Node() {
		r.env.Outbox.Send(to, &wire.Message{Kind: wire.Raft, Shard: r.state.Shard, Raft: *m})
	}
}
