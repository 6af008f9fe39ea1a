package shard

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

const (
	heartbeatTicks = 2
	// quorumTicks is how long a leader goes on without hearing from a majority.
	quorumTicks = 5

	maxMessageSize      = 256 << 10
	maxInflightMessages = 128
	maxInflightSize     = 8 << 20
)

// startLibrary makes the library a follower that knows of no leader.
func (r *Replica) startLibrary(hard raftlog.HardState) {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.state.Replica),
		Applied:                   r.state.Applied.Index,
		Storage:                   storage{Log: r.log, replica: r, hard: hard},
		Logger:                    panicsOnly{},
		HeartbeatTick:             heartbeatTicks,
		ElectionTick:              quorumTicks,
		MaxSizePerMsg:             maxMessageSize,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightSize,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
	})
	if err != nil {
		panic(err) // Only a wrong constant above can cause this.
	}
	r.raft = node
}

// stepLibrary takes a message from another replica.
func (r *Replica) stepLibrary(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgAppResp:
		r.probing = r.probing || m.GetReject()
	case pb.MsgHeartbeatResp:
		r.probing = true
	case pb.MsgPreVoteResp:
		r.stepPreVoteAnswer(m)
		return
	case pb.MsgPreVote, pb.MsgVote, pb.MsgTimeoutNow:
		r.stepElection(m)
		return
	}
	r.step(m)
}

// step ignores Raft's errors, which all mean a message from a replica that has left.
func (r *Replica) step(m *pb.Message) {
	_ = r.library().Step(m)
}

// stepFrom gives Raft a response on a member's behalf.
func (r *Replica) stepFrom(id membership.ReplicaID, kind pb.MessageType, index uint64) {
	r.probing = true
	r.step(&pb.Message{
		Type:  kind.Enum(),
		From:  new(uint64(id)),
		To:    new(uint64(r.state.Replica)),
		Term:  new(r.log.Hard.Term),
		Index: &index,
	})
}

// handle carries out all that the library asks for.
func (r *Replica) handle(ready raft.Ready) {
	// An owner whose term has ended must be gone before other leaders' entries are applied.
	if soft := ready.SoftState; soft != nil {
		r.changeRole(soft.RaftState, membership.ReplicaID(soft.Lead))
	}
	for _, e := range ready.CommittedEntries {
		r.probing = r.probing || e.GetType() != pb.EntryNormal
	}
	probing := r.probing
	r.probing = false

	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			r.append(m)
		case pb.MsgStorageApply:
			r.apply(m.Entries)
			for _, response := range m.Responses {
				r.step(response)
			}
		case pb.MsgApp:
			// News of a commit would double a shard's messages. It can wait for
			// the next entry or heartbeat, as followers answer nobody.
			if len(m.Entries) > 0 || probing {
				r.sendForLibrary(m)
			}
		case pb.MsgVote:
			// The others' votes are enough to win. A winner that had not synced the
			// term could lead it again after a crash, with another log.
			r.env.Unsynced = append(r.env.Unsynced, Unsynced{Replica: r, responses: []*pb.Message{m}})
		case pb.MsgHeartbeat:
			// One from before the library stepped down would go out under the wrong term.
			if r.role == raft.StateLeader {
				r.sendHeartbeat(membership.ReplicaID(m.GetTo()), m.GetCommit())
			}
		default:
			r.sendForLibrary(m)
		}
	}
}

func (r *Replica) sendForLibrary(m *pb.Message) {
	r.send(new(wire.FromLibrary(m)))
}

// append writes new entries and votes to the shared log.
func (r *Replica) append(m *pb.Message) {
	voted := false
	if m.Term != nil {
		hard := raftlog.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
		voted = hard.Term != r.log.Hard.Term || hard.Vote != r.log.Hard.Vote
		r.log.Hard = hard
	}
	if voted || len(m.Entries) > 0 {
		r.env.Batch.Append(r.log, m.Entries)
	}
	if m.Responses = r.hurryPreVotes(m.Responses); len(m.Responses) > 0 {
		r.env.Unsynced = append(r.env.Unsynced, Unsynced{Replica: r, responses: m.Responses})
	}
}
