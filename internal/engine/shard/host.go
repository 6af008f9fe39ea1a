package shard

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/timeout"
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
	case pb.MsgVoteResp:
		least := h.election.leastToWin()
		m.Index, m.LogTerm = least.Index, least.Term
	case pb.MsgApp, pb.MsgHeartbeat:
		// A leader without a lease must not keep the few that it reaches from voting for another.
		if !h.Owns() && !h.roster.holdsLease() {
			return
		}
		if m.Type == pb.MsgHeartbeat {
			h.leader.completeHeartbeat(m)
		}
	case pb.MsgHeartbeatResp:
		m.Unwilling = !h.election.mayTakeOver()
	}
	if m.TellsAge() && (m.Type != pb.MsgHeartbeat || h.state.Expiring) {
		h.tellAge(m)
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

func (h host) AwaitsSnapshot(id membership.ReplicaID) bool {
	return slices.Contains(h.leader.repair.sending, id)
}

func (h host) HasRoom(id membership.ReplicaID) bool {
	return h.leader.ownership.hasRoomFor(id)
}

// Portion keeps one message from filling a thin link, on which heartbeats would wait behind it.
func (h host) Portion(id membership.ReplicaID) int {
	const least = 2 << 10
	return max(h.roster.env.Peers.Room(id.Node()), least)
}

// Excuses spares the library a follower that it could do nothing for: one that is
// not live, or that has lost nothing and has not had its packets for as long as it takes.
func (h host) Excuses(id membership.ReplicaID, since time.Duration) bool {
	peers, node := h.roster.env.Peers, id.Node()
	hadTime := peers.Acked(node, since+timeout.Scaled(timeout.Tick/2, peers.Delay(node)))
	return !h.Live(id) || !peers.LostSince(node, since) && !hadTime
}
