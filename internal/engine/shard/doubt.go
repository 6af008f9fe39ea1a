package shard

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A disk in doubt may be an old copy that no peer can prove old: a witness that
// crashes forgets the marks of its last moments. But whatever the replica voted
// for or helped to commit, some other replica has logged too. So it asks them
// all how far they have got, and then behaves as if it might have got as far:
// it leaves their terms behind, and helps no older log to win.

// doubt is what a replica may do while its disk may be an old copy.
type doubt struct {
	// active is set until the replica's log is as recent as any that its peers had.
	active bool
	// asking is set, and the replica silent, until all the peers have answered.
	asking bool
	// lost is set while the applied state is known not to be whole: see lost.go.
	lost bool

	roster
	raft *consensus.Raft

	askAt time.Duration
	heard []cluster.NodeID
	// term and last are the highest in their answers.
	term uint64
	last raftlog.EntryID
}

// told takes a peer's answer.
func (d *doubt) told(from cluster.NodeID, term uint64, last raftlog.EntryID) {
	if !d.asking || slices.Contains(d.heard, from) {
		return
	}
	d.heard = append(d.heard, from)
	d.term = max(d.term, term)
	if d.last.Before(last) {
		d.last = last
	}
}

func (d *doubt) poll() {
	if !d.asking {
		d.active = d.suspects(d.raft.Last())
		return
	}
	unheard := slices.DeleteFunc(d.peerNodes(), func(node cluster.NodeID) bool {
		_, listed := d.env.Map.Node(node)
		return !listed || slices.Contains(d.heard, node)
	})
	if len(unheard) == 0 {
		// No term that this replica may have voted in is later than every peer's.
		d.raft.MoveToTerm(max(d.term, d.raft.Term()) + 1)
		d.asking = false
		return
	}
	if d.now() >= d.askAt {
		d.askAt = d.now() + timeout.Heartbeat
		for _, node := range unheard {
			d.tell(node, wire.Message{Kind: wire.HowFar, ID: d.env.Nonce})
		}
	}
}

// suspects reports whether a log that ends at last may lack an entry that this replica helped to commit.
func (d *doubt) suspects(last raftlog.EntryID) bool {
	return d.active && last.Before(d.last)
}

// silences reports whether the replica must neither vote nor acknowledge,
// because a peer that could prove its disk stale has not been heard yet, or it is lost.
func (d *doubt) silences() bool {
	if d.asking || d.lost {
		return true
	}
	if d.env.Caution != InDoubt {
		return d.env.Caution == Holding
	}
	for _, m := range d.state.Group.Members {
		if !d.env.Peers.Answered(m.ID.Node()) {
			return true
		}
	}
	return false
}
