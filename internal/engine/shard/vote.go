package shard

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// Raft decides who gets a vote. This file only keeps two replicas from standing
// at once. Their turns are not enough for that, as each counts from when it
// learnt that the leader was gone. Raft would grant both their pre-votes, and
// each would then vote for itself. So:
//
//   - A replica that grants a pre-vote does not stand for a moment.
//   - If it has stood already, one of the two withdraws.
//   - If the vote splits all the same, the same one waits, and the other soon tries again.

// stepElection takes another replica's request for a vote, or a leader's offer of its place.
func (r *Replica) stepElection(m *pb.Message) {
	e := &r.election
	if m.GetType() == pb.MsgTimeoutNow {
		if r.mayTakeOver() {
			r.giveElectionTime()
			r.inherited = m.GetTerm() + 1
			r.step(m)
		}
		return
	}

	if r.role != raft.StateLeader && r.leader != 0 && m.GetTerm() > r.log.Hard.Term {
		// A leader that stands for election has lost its place, perhaps by restarting.
		if !r.leaderIsLive() || m.GetFrom() == uint64(r.leader) {
			r.forgetLeader()
		} else if m.GetType() == pb.MsgPreVote {
			e.early, e.earlyAt = m, r.now()
			r.askLeader()
			return
		}
	}

	if m.GetType() == pb.MsgPreVote {
		r.learnCommit(m)
	} else if r.role == raft.StatePreCandidate {
		r.Flush() // We may have become a candidate in this very round, and must see that the vote is split.
	}

	switch theirs := lastEntryOf(m); {
	case theirs.Before(r.log.Last()):
		r.standInstead()
	case r.doubts(theirs):
		return
	case m.GetType() == pb.MsgPreVote:
		// One for a term that we have reached already is refused.
		if m.GetTerm() > r.log.Hard.Term {
			e.turn.letGoFirst(r.now(), r.givesWayTo(m))
		}
	case r.splitsOurVote(m) && !r.givesWayTo(m):
		e.turn.bringForward(r.now() + stagger)
	default:
		r.giveElectionTime()
	}
	r.step(m)
}

// lastEntryOf returns where a candidate's log ends.
func lastEntryOf(request *pb.Message) raftlog.EntryID {
	return raftlog.EntryID{Index: request.GetIndex(), Term: request.GetLogTerm()}
}

// standInstead is for when a candidate cannot have our vote. There is no point in
// waiting for its turn to pass, and if it ignored our own pre-vote, it no longer would.
func (r *Replica) standInstead() {
	switch turn := &r.election.turn; r.role {
	case raft.StateFollower:
		turn.plan(r.now(), 0)
	case raft.StatePreCandidate:
		turn.at = r.now()
	}
}

func (r *Replica) splitsOurVote(vote *pb.Message) bool {
	return r.role == raft.StateCandidate && vote.GetTerm() == r.log.Hard.Term
}

// givesWayTo settles which of two rivals goes on. Ranks cannot, as the two may see different placements.
func (r *Replica) givesWayTo(request *pb.Message) bool {
	if ours, theirs := r.log.Last(), lastEntryOf(request); ours != theirs {
		return ours.Before(theirs)
	}
	return request.GetFrom() < uint64(r.state.Replica)
}

// stepPreVoteAnswer takes another replica's answer to our pre-vote.
func (r *Replica) stepPreVoteAnswer(answer *pb.Message) {
	if answer.GetReject() {
		r.learnCommit(answer)
	} else if r.election.turn.withdrawn {
		return
	}
	r.step(answer)
}

// commitNews is the context of a pre-vote or of its answer, for learnCommit at the other end.
func (r *Replica) commitNews() []byte {
	news := codec.AppendUint(nil, r.state.Applied.Index)
	return codec.AppendUint(news, r.state.Applied.Term)
}

// learnCommit takes from a pre-vote, or a refusal of one, the news that a change of members has
// committed. Without it the replica with the longest log may be unable to stand,
// and refuse for ever a vote that the others need. It may have been removed,
// which only it knows, or promoted, which only they know.
func (r *Replica) learnCommit(m *pb.Message) {
	context := codec.NewReader(m.Context)
	applied := raftlog.EntryID{Index: context.Uint(), Term: context.Uint()}
	isNews := func(e *pb.Entry) bool {
		return e.GetType() != pb.EntryNormal && e.GetIndex() > r.log.Hard.Commit && e.GetIndex() <= applied.Index
	}
	if context.Err() != nil || r.leader != 0 || !r.log.Contains(applied) || !slices.ContainsFunc(r.log.Unapplied(), isNews) {
		return
	}
	// Raft takes a commit index only from a leader, so the sender stands in for one for a moment.
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: new(r.log.Hard.Term), Commit: &applied.Index})
	r.forgetLeader()
}
