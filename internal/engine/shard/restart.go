package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A log whose last write was undone looks like one whose last write was torn, or
// never made. A peer that stopped at the same moment has forgotten the mark that
// would show it, but still has the entries. So after any restart a replica asks the
// peers that it can reach how far they have got, and lets the longest log win.
//
// Unlike doubt, this waits for no peer that is absent, and deposes no leader. It
// withholds votes for a bounded time, so it can't harm a sound cluster.

// restart is a replica's care in elections, from its node's start until it has caught up with a leader.
type restart struct {
	roster
	raft *consensus.Raft

	active  bool
	answers map[cluster.NodeID]howFar
	askAt   time.Duration
	// trustedAt is when the node stopped waiting for witnesses.
	trustedAt time.Duration
	// delayed is how long elections have been held up for, in ticks. objected is set if one was since the last.
	delayed  time.Duration
	objected bool
}

// howFar is a peer's term, and the end of its log.
type howFar struct {
	term uint64
	last raftlog.EntryID
}

// Restarted tells a replica that has just started that it was read from a disk that has run before.
func (r *Replica) Restarted() {
	r.restart.active, r.restart.answers = true, map[cluster.NodeID]howFar{}
}

func (r *restart) told(from cluster.NodeID, term uint64, last raftlog.EntryID) {
	if r.active {
		r.answers[from] = howFar{term: term, last: last}
	}
}

func (r *restart) poll() {
	if !r.active {
		return
	}
	if r.env.Caution != Holding {
		r.trustedAt = cmp.Or(r.trustedAt, r.now())
	}
	if r.raft.Leader() != 0 || r.now() < r.askAt {
		return
	}
	for _, node := range r.peerNodes() {
		if _, heard := r.answers[node]; !heard && r.reaches(node) {
			r.askAt = r.now() + timeout.Heartbeat
			r.tell(node, wire.Message{Kind: wire.HowFar, ID: r.env.Nonce})
		}
	}
}

func (r *restart) tick() {
	if !r.active {
		return
	}
	if r.objected {
		r.objected, r.delayed = false, r.delayed+timeout.Tick
	}
	// An entry of the leader's own term comes after all that was committed before.
	caughtUp := r.raft.Leader() != 0 && r.state.Applied.Term == r.raft.Term()
	// The peer with the longest log may be unable to win: its disk may have stalled, or its other links.
	if caughtUp || r.delayed >= timeout.Longest {
		r.active, r.answers = false, nil
	}
}

// reaches also counts a peer whose first packet has only just come. Contact takes a round trip more.
func (r *restart) reaches(node cluster.NodeID) bool {
	justStarted := r.trustedAt == 0 || r.now() < r.trustedAt+timeout.Contact
	return r.env.Peers.InContact(node) || justStarted && r.env.Peers.Answered(node)
}

// clearsCampaign reports whether this replica may campaign, and if so takes it up to its peers' terms.
func (r *restart) clearsCampaign() bool {
	term := r.raft.Term()
	for _, answer := range r.answers {
		term = max(term, answer.term)
	}
	if r.objects(r.state.Replica.Node(), term+1, r.raft.Last()) {
		return false
	}
	if term > r.raft.Term() {
		r.raft.MoveToTerm(term)
	}
	return true
}

// objects reports whether a candidate for a term, whose log ends at last, must wait for a third replica within
// reach. That one has yet to answer, or has a later log, or was in that term already and may have had our vote.
func (r *restart) objects(candidate cluster.NodeID, term uint64, last raftlog.EntryID) bool {
	// A leader that is still known is transferring its place, to a replica that has its whole log.
	if !r.active || r.raft.Leader() != 0 {
		return false
	}
	mayBeAhead := func(node cluster.NodeID) bool {
		answer, heard := r.answers[node]
		return node != candidate && r.reaches(node) && (!heard || last.Before(answer.last) || term <= answer.term)
	}
	objects := slices.ContainsFunc(r.peerNodes(), mayBeAhead)
	r.objected = r.objected || objects
	return objects
}
