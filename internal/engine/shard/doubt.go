package shard

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A disk in doubt may be an old copy that no peer can prove old: a witness that
// crashes forgets the marks of its last moments. But whatever the replica voted
// for or helped to commit, some other replica has logged too. So it asks them
// all how far they have got, and then behaves as if it might have got as far:
// it leaves their terms behind, and helps no older log to win.

const askInterval = 100 * time.Millisecond

// doubt lasts until the replica's log is as recent as any that its peers had.
type doubt struct {
	// asking is set, and the replica silent, until all the peers have answered.
	asking bool
	askAt  time.Duration
	heard  []cluster.NodeID
	// term and last are the highest in their answers.
	term uint64
	last raftlog.EntryID
}

// InDoubt reports whether the replica may still lack something that it once held.
func (r *Replica) InDoubt() bool { return r.doubt != nil }

// HowFar returns the replica's term, and the last entry that it might help to commit.
func (r *Replica) HowFar() (term uint64, last raftlog.EntryID) {
	if r.votes() {
		last = r.log.Last()
	}
	return r.log.Hard.Term, last
}

// ToldHowFar takes a peer's answer.
func (r *Replica) ToldHowFar(from cluster.NodeID, term uint64, last raftlog.EntryID) {
	d := r.doubt
	if d == nil || !d.asking || slices.Contains(d.heard, from) {
		return
	}
	d.heard = append(d.heard, from)
	d.term = max(d.term, term)
	if d.last.Before(last) {
		d.last = last
	}
}

func (r *Replica) pollDoubt() {
	d := r.doubt
	if !d.asking {
		if !r.log.Last().Before(d.last) {
			r.doubt = nil
		}
		return
	}
	unheard := slices.DeleteFunc(r.peerNodes(), func(node cluster.NodeID) bool {
		_, listed := r.env.Map.Node(node)
		return !listed || slices.Contains(d.heard, node)
	})
	if len(unheard) == 0 {
		// No term that this replica may have voted in is later than every peer's.
		// Any message of a later term makes Raft move on to it.
		self, term := uint64(r.state.Replica), max(d.term, r.log.Hard.Term)+1
		r.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &self, To: &self, Term: &term})
		d.asking = false
		return
	}
	if r.now() >= d.askAt {
		d.askAt = r.now() + askInterval
		for _, node := range unheard {
			r.env.Outbox.Send(node, &wire.Message{Kind: wire.HowFar, Shard: r.state.Shard, ID: r.env.Nonce})
		}
	}
}

// doubts reports whether a log that ends at last may lack an entry that this replica helped to commit.
func (r *Replica) doubts(last raftlog.EntryID) bool {
	return r.doubt != nil && last.Before(r.doubt.last)
}

// silenced reports whether the replica must neither vote nor acknowledge,
// because a peer that could prove its disk stale has not been heard yet.
func (r *Replica) silenced() bool {
	if r.doubt != nil && r.doubt.asking {
		return true
	}
	if r.env.Caution != InDoubt {
		return r.env.Caution == Holding
	}
	for _, m := range r.state.Group.Members {
		if !r.env.Peers.Answered(m.ID.Node()) {
			return true
		}
	}
	return false
}
