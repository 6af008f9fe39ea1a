package shard

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Two histories of a shard can have the same members, if both made the same move. Votes and appends carry only terms and
// indexes, which both histories repeat. So a replica compares its list of terms (past.go) with a member's before it votes
// for that member or follows it. It does so once for each pair of runs, as only a start can bring a disk from a copy.

// comparisons is what a replica knows of the other members' lists of terms.
type comparisons struct {
	passed []comparison
	// held is the last request that came from a member which has yet to pass, without its entries.
	// It is dropped if another run of that node passes, which may be on another history's disk.
	held     *wire.RaftMessage
	heldFrom comparison
}

// comparison names a replica whose list showed no fork, and the run of its node that sent the list.
type comparison struct {
	replica membership.ReplicaID
	run     uint64
}

func (r *Replica) comparisonWith(id membership.ReplicaID) comparison {
	return comparison{id, r.roster.env.Peers.Mark(id.Node()).Boot.Nonce}
}

// mustCompare is false for a replica that has applied nothing, which fits any history.
func (r *Replica) mustCompare(id membership.ReplicaID) bool {
	return len(r.state.terms) > 0 && !slices.Contains(r.comparisons.passed, r.comparisonWith(id))
}

// compareVoters asks for the lists early, so that an election seldom has to wait for one.
func (r *Replica) compareVoters() {
	for _, m := range r.state.Group.Members {
		if m.Votes() && m.ID != r.state.Replica && r.mustCompare(m.ID) && r.roster.isLive(m) && !r.doubt.asking {
			r.doubt.askHowFar(m.ID.Node())
		}
	}
}

// awaitsComparison reports whether a request must wait for its sender's list, and if so asks for that.
// Answers pass, since their senders have made the comparison.
func (r *Replica) awaitsComparison(m *wire.RaftMessage) bool {
	from := membership.ReplicaID(m.From)
	isRequest := m.Type == pb.MsgApp || m.Type == pb.MsgHeartbeat || m.Type == pb.MsgPreVote || m.Type == pb.MsgVote
	if !isRequest || !r.mustCompare(from) {
		return false
	}
	held := *m
	held.Context, held.Entries, held.Age = bytes.Clone(m.Context), nil, 0
	r.comparisons.held, r.comparisons.heldFrom = &held, r.comparisonWith(from)
	r.doubt.askHowFar(from.Node())
	return true
}

// noteComparison takes a word that has shown no fork. If its list does not reach back to this replica's log, that proves
// nothing, and the member passes only if a disk that would have a mark against a copy has weighed ours.
func (r *Replica) noteComparison(from cluster.NodeID, w *Word) {
	if !w.Holds || w.Replica.Node() != from {
		return
	}
	if w.Past.beginsAfter(r.doubt.past()) && r.readmitsAVoter() {
		if r.strangers.untraced = true; r.LacksWitnesses() {
			return
		}
	}
	c := &r.comparisons
	c.passed = slices.DeleteFunc(c.passed, func(old comparison) bool { return old.replica.Node() == from })
	c.passed = append(c.passed, r.comparisonWith(w.Replica))
	if held := c.held; held != nil && c.heldFrom == r.comparisonWith(w.Replica) {
		// Words pass a link that has been closed since, but the request must not.
		if c.held = nil; r.roster.env.Statements.Listens(from) {
			r.Step(held)
		}
	}
}

// beginsAfter is outruns for a list that was cut down for the other log, and so has no term left.
func (p Past) beginsAfter(other Past) bool {
	return p.generation == other.generation && len(p.terms) == 0 && p.through >= other.through && len(other.terms) > 0
}

// isReadmitted reports whether this disk went on without a member's, which therefore has no mark of what it did meanwhile.
func (r *Replica) isReadmitted(m membership.Member) bool {
	return slices.Contains(r.roster.env.Identity.Readmitted, m.Disk)
}

func (r *Replica) readmitsAVoter() bool {
	return slices.ContainsFunc(r.state.Group.Members, r.isReadmitted)
}
