package shard

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// host is a replica as its Raft sees it. It implements consensus.Host.
type host struct{ *Replica }

// Send adds to a message what the parts have to say.
func (h host) Send(m *wire.RaftMessage) {
	switch m.Type {
	case pb.MsgPreVote, pb.MsgPreVoteResp:
		m.Context = h.election.commitNews()
	case pb.MsgHeartbeat:
		if !h.leader.completeHeartbeat(m) {
			return
		}
	case pb.MsgHeartbeatResp:
		m.Unwilling = !h.election.mayTakeOver()
	}
	h.roster.env.SendRaft(h.raft.Log().Shard, m)
}

func (h host) RoleChanged(was raft.StateType) {
	if h.raft.Leads() != (was == raft.StateLeader) {
		h.leader.reset()
	}
	h.election.roleChanged(was)
}

func (h host) MayVote(m *pb.Message) bool {
	admitted := h.election.screen(m)
	if admitted && m.GetType() == pb.MsgTimeoutNow {
		h.leader.transfer.inherit(m.GetTerm() + 1)
	}
	return admitted
}

func (h host) NeedsOldEntries() {
	if env := h.roster.env; h.leader.repair.wantFetch() {
		env.Fetchers = append(env.Fetchers, h.Replica)
	}
}

func (h host) Live(id membership.ReplicaID) bool {
	m, _ := h.state.Group.Member(id)
	return h.roster.isLive(m)
}

func (h host) HasRoom(membership.ReplicaID) bool { return true }

func (h host) Excuses(id membership.ReplicaID, since time.Duration, owesHeartbeat bool) bool {
	return h.roster.onlyBehind(id.Node(), since) || !owesHeartbeat && h.roster.stillSyncing(id.Node(), since)
}

func (h host) HurriesPreVotes() bool { return h.roster.needsSlowDisk() }
