package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// An election waits for the candidate's disk and for the voters'. The two
// sync side by side, so the candidate may crash and forget what it asked for. Two things make that safe:
//
//   - It counts no vote until its own is synced. The others' votes are enough to win, and
//     a winner that had not synced the term could lead it again, with another log.
//   - It may ask again in the same term, with a shorter log, and meet a vote that was given for the
//     longer. So the host has each vote say what log it takes, and turns it away in MayVote.

// ballot keeps the votes that have come before the candidate's own.
type ballot struct {
	// term is the latest in which the replica's vote for itself is synced.
	term uint64
	// early has at most one from each voter.
	early []*pb.Message
}

// keeps reports whether an answer to a request for a vote is not to be counted now, in the replica's present term.
func (b *ballot) keeps(answer *pb.Message, term uint64) bool {
	if answer.GetReject() || answer.GetTerm() <= b.term {
		return false
	}
	if answer.GetTerm() > term {
		// It was asked for before a crash. A voter that loses its disk meanwhile would hear of that term from nobody, and vote again.
		return true
	}
	b.early = slices.DeleteFunc(b.early, func(m *pb.Message) bool { return m.GetFrom() == answer.GetFrom() })
	b.early = append(b.early, answer)
	return true
}

// countEarlyVotes follows the sync of the replica's own.
func (r *Raft) countEarlyVotes(term uint64) {
	early := r.ballot.early
	r.ballot = ballot{term: term}
	for _, m := range early {
		r.stepLibrary(m)
	}
}
