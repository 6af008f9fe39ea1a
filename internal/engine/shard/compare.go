package shard

import (
	"bytes"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Two histories of a shard can have the same members, if both made the same move. Votes and appends carry only terms and
// indexes, which both histories repeat. So a replica compares its list of terms (past.go) with a member's before it votes
// for that member or follows it. It does so once for each pair of runs, as only a start can bring a disk from a copy.

// comparisons is what a replica knows of the other members' lists of terms.
type comparisons struct {
	passed []comparison
	// words has each node's last word.
	words []comparedWord
	// held has the latest requests from members that have yet to pass, oldest first.
	held []heldRequest
}

// A replica holds so many requests, and the entries of those that have at most so many bytes. Raft sends the rest again.
const (
	maxHeldRequests = 4
	maxHeldBytes    = 2 << 10
)

// heldRequest is stepped only if the very run that sent it passes. Another run may be on another history's disk.
type heldRequest struct {
	wire.RaftMessage
	sender comparison
	at     time.Duration
}

// comparison names a replica whose list showed no fork, and the run of its node that sent the list.
type comparison struct {
	replica membership.ReplicaID
	run     uint64
}

// comparedWord has the last term that a word's replica had applied, and whether its list reached ours.
type comparedWord struct {
	comparison
	term    uint64
	reached bool
}

func (r *Replica) comparisonWith(id membership.ReplicaID) comparison {
	return comparison{id, r.roster.env.Peers.Mark(id.Node()).Boot.Nonce}
}

// mustCompare is false for a replica that has applied nothing, which fits any history.
func (r *Replica) mustCompare(id membership.ReplicaID) bool {
	return len(r.state.terms) > 0 && !slices.Contains(r.comparisons.passed, r.comparisonWith(id))
}

// pass notes that a replica's list shows no fork, in place of any earlier run of its node.
func (r *Replica) pass(id membership.ReplicaID) {
	c := &r.comparisons
	c.passed = slices.DeleteFunc(c.passed, func(old comparison) bool { return old.replica.Node() == id.Node() })
	c.passed = append(c.passed, r.comparisonWith(id))
}

// passAllIfEmpty spares a new shard its questions. A replica that has applied nothing would pass each member that runs now.
func (r *Replica) passAllIfEmpty() {
	for i := 0; len(r.state.terms) == 0 && i < len(r.state.Group.Members); i++ {
		r.pass(r.state.Group.Members[i].ID)
	}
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
	r.passAllIfEmpty()
	from := membership.ReplicaID(m.From)
	isRequest := m.Type == pb.MsgApp || m.Type == pb.MsgHeartbeat || m.Type == pb.MsgPreVote || m.Type == pb.MsgVote
	if !isRequest || !r.mustCompare(from) {
		return false
	}
	r.hold(m)
	r.doubt.askHowFar(from.Node())
	return true
}

// hold copies a request, whose memory is good only for this round.
func (r *Replica) hold(m *wire.RaftMessage) {
	held := heldRequest{*m, r.comparisonWith(membership.ReplicaID(m.From)), r.roster.now()}
	held.Context, held.Entries, held.Age = bytes.Clone(m.Context), nil, 0
	size := 0
	for _, e := range m.Entries {
		if size += len(e.Data); size > maxHeldBytes {
			break
		}
		held.Entries = append(held.Entries, e.Clone())
	}
	c := &r.comparisons
	c.held = append(c.held[max(len(c.held)-maxHeldRequests+1, 0):], held)
}

// askAgain repeats the question for the last held request. A node drops the first, if its log has yet to record our run.
func (r *Replica) askAgain() {
	c := &r.comparisons
	if len(c.held) == 0 {
		return
	}
	if last := &c.held[len(c.held)-1]; r.roster.now()-last.at > timeout.Tick {
		c.held = nil
	} else {
		r.doubt.askHowFar(last.sender.replica.Node())
	}
}

// noteComparison takes a word that has shown no fork.
func (r *Replica) noteComparison(from cluster.NodeID, w *Word) {
	if !w.Holds || w.Replica.Node() != from {
		return
	}
	words := slices.DeleteFunc(r.comparisons.words, func(old comparedWord) bool { return old.replica.Node() == from })
	r.comparisons.words = append(words, comparedWord{r.comparisonWith(w.Replica), w.Applied.Term, w.Past.goesBackTo(r.doubt.past())})
	r.noteIfUnpaged(from, w)
	r.pass(w.Replica)
	waiting := r.comparisons.held
	r.comparisons.held = nil
	for _, held := range waiting {
		if held.sender != r.comparisonWith(w.Replica) {
			r.comparisons.held = append(r.comparisons.held, held)
		} else if r.roster.env.Statements.Listens(from, r.roster.env.Peers.Mark(from).Disk) {
			// Words pass a link that has been closed since, but the request must not.
			r.Step(&held.RaftMessage)
		}
	}
}

// comparedSince reports whether one of some nodes has shown no fork since it applied a term, and whether its list reached this replica's log.
func (r *Replica) comparedSince(term uint64, nodes []cluster.NodeID) (compared, traced bool) {
	for _, w := range r.comparisons.words {
		if slices.Contains(nodes, w.replica.Node()) && w.term >= term && w.comparison == r.comparisonWith(w.replica) {
			compared, traced = true, traced || w.reached
		}
	}
	return compared, traced
}
