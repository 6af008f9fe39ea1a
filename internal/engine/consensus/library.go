package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

const (
	// HeartbeatTicks is the time between heartbeats.
	HeartbeatTicks = 2
	// QuorumTicks is how long a leader goes on without hearing from a majority.
	QuorumTicks = 5

	// fullMessages is how many of the largest size may be in flight to a follower.
	fullMessages = 32
)

// startLibrary makes the library a follower that knows of no leader.
func (r *Raft) startLibrary(hard raftlog.HardState) {
	messageSize := uint64(r.env.Limits.Of(limit.MessageBytes))
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.self()),
		Applied:                   r.log.Applied(),
		Storage:                   storage{Log: &r.log, raft: r, hard: hard},
		Logger:                    panicsOnly{},
		HeartbeatTick:             HeartbeatTicks,
		ElectionTick:              QuorumTicks,
		MaxSizePerMsg:             messageSize,
		MaxInflightMsgs:           r.env.Limits.Of(limit.InflightMessages),
		MaxInflightBytes:          fullMessages * messageSize,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
	})
	if err != nil {
		panic(err) // Only a wrong setting above can cause this.
	}
	r.library = node
}

// stepLibrary takes a message from another replica.
func (r *Raft) stepLibrary(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgAppResp:
		if m.GetReject() {
			r.probing = true
			r.shortenSearch(m)
		}
	case pb.MsgHeartbeatResp:
		r.probing = true
	case pb.MsgVoteResp:
		if r.ballot.keeps(m, r.Term()) || !r.host.MayVote(m) {
			return
		}
	case pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgTimeoutNow:
		if !r.host.MayVote(m) {
			return
		}
	}
	r.step(m)
}

// shortenSearch has a leader go back to a follower's commit index, if their logs part where it no longer knows the terms.
// The library would go back by one entry in each round trip, each with a read of the long log.
func (r *Raft) shortenSearch(refusal *pb.Message) {
	if _, err := r.log.Term(refusal.GetRejectHint()); err == raft.ErrCompacted {
		refusal.RejectHint, refusal.LogTerm = new(min(refusal.GetRejectHint(), refusal.GetCommit())), nil
	}
}

// step ignores Raft's errors, which all mean a message from a replica that has left.
func (r *Raft) step(m *pb.Message) {
	_ = r.slowPath().Step(m)
}

// stepFrom gives Raft a response on a member's behalf.
func (r *Raft) stepFrom(id membership.ReplicaID, kind pb.MessageType, index uint64) {
	r.probing = true
	m := r.messageFrom(id, kind)
	m.Index = &index
	r.step(m)
}

func (r *Raft) messageFrom(id membership.ReplicaID, kind pb.MessageType) *pb.Message {
	return &pb.Message{Type: kind.Enum(), From: new(uint64(id)), To: new(uint64(r.self())), Term: new(r.Term())}
}

// handle carries out all that the library asks for.
func (r *Raft) handle(ready raft.Ready) {
	// An owner whose term has ended must be gone before other leaders' entries are applied.
	if soft := ready.SoftState; soft != nil {
		was := r.role
		r.role, r.leader = soft.RaftState, membership.ReplicaID(soft.Lead)
		r.host.RoleChanged(was)
	}
	// A change of members may commit some time before we have synced it, and followers must hear of that at once.
	probing := r.probing || slices.ContainsFunc(r.log.Unapplied(), raftlog.Entry.ChangesMembers)
	r.probing = false

	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			r.append(m)
		case pb.MsgStorageApply:
			r.apply(raftlog.FromLibrary(m.Entries))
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
			r.sendForLibrary(m)
			// A second copy makes up for a lost one, without which two rivals would not see that the vote is split.
			r.afterSync([]*pb.Message{m})
		case pb.MsgHeartbeat:
			// One from before the library stepped down would go out under the wrong term.
			if r.Leads() {
				r.sendHeartbeat(membership.ReplicaID(m.GetTo()), m.GetCommit())
			}
		default:
			r.sendForLibrary(m)
		}
	}
}

func (r *Raft) sendForLibrary(m *pb.Message) {
	r.env.outgoing = wire.FromLibrary(m)
	r.env.outgoing.From = r.log.Replica
	if m.GetType() == pb.MsgAppResp && m.GetReject() {
		r.env.outgoing.Commit = r.log.Hard.Commit
	}
	r.host.Send(&r.env.outgoing)
}

// append writes new entries and votes to the shared log.
func (r *Raft) append(m *pb.Message) {
	voted := false
	if m.Term != nil {
		hard := raftlog.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
		voted = hard.Term != r.log.Hard.Term || hard.Vote != r.log.Hard.Vote
		r.log.Hard = hard
	}
	if voted || len(m.Entries) > 0 {
		r.env.Batch.Append(&r.log, raftlog.FromLibrary(m.Entries))
	}
	if m.Responses = r.hurryPreVotes(m.Responses); len(m.Responses) > 0 {
		r.afterSync(m.Responses)
	}
}

// hurryPreVotes delivers the answers to pre-votes, which promise nothing and so need no sync. It returns the other responses.
func (r *Raft) hurryPreVotes(responses []*pb.Message) []*pb.Message {
	return slices.DeleteFunc(responses, func(m *pb.Message) bool {
		if m.GetType() != pb.MsgPreVoteResp {
			return false
		}
		r.deliver(m)
		return true
	})
}

func (r *Raft) afterSync(messages []*pb.Message) {
	r.env.owed.library = append(r.env.owed.library, responses{raft: r, messages: messages})
}

// deliverAll reports whether any of the responses was for the library here.
func (r *Raft) deliverAll(responses []*pb.Message) (advance bool) {
	if r.closed {
		return false
	}
	for _, m := range responses {
		advance = r.deliver(m) || advance
	}
	return advance
}

// deliver passes on a response, and reports whether it was for the library here.
func (r *Raft) deliver(m *pb.Message) bool {
	switch {
	case m.GetTo() != uint64(r.self()):
		r.sendForLibrary(m)
	case !r.OnFastPath():
		r.step(m)
		if m.GetType() == pb.MsgVoteResp {
			r.countEarlyVotes(m.GetTerm())
		}
		return true
	}
	return false
}
