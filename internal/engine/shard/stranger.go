package shard

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A stranger is a member that a replica's own log does not list, on that disk. It may have joined while the replica was away,
// or in a copy of the cluster, and no mark tells which. So it is heard only once a referee, which is one of the replica's own
// members, has said that the shard has moved on, or too few of those are left. Even then only a snapshot can follow.
// Referees may be down for good, so an owner that serves anyway may speak for them, if the ids of terms bear it out.

// strangers has what the replica had applied when one last called, and whether a referee has told of later members than its present ones.
type strangers struct {
	calledAt raftlog.EntryID
	movedOn  bool
	// misled is set when one may have proved to be of another history.
	misled bool
	// untraced is set while they can't look back as far as the replica. Excused are the nodes that an operator has done without since.
	untraced bool
	excused  []cluster.NodeID
	// unpagedAt is what the replica had applied, when not even another's pages went back that far: see archive.go.
	unpagedAt raftlog.EntryID
}

func (r *Replica) isStranger(id membership.ReplicaID) bool { return !r.lists(id) }

// lists reports whether the log has a member on its node's present disk.
func (r *Replica) lists(id membership.ReplicaID) bool {
	disk := r.roster.env.Peers.Mark(id.Node()).Disk
	return r.logHasMember(func(m membership.Member) bool { return m.ID == id && m.Disk == disk })
}

// HearsStranger reports whether the leader's heartbeats are all that the replica has of it. Their logs may be of two histories.
func (r *Replica) HearsStranger() bool { return r.raft.Leader() != 0 && r.isStranger(r.raft.Leader()) }

// shuns reports whether a message must be dropped as a stranger's. Two histories give out the same serial numbers, so one
// that seems removed may be of another. If it truly was, it finds no majority, and the present members elect one of their own.
func (r *Replica) shuns(m *wire.RaftMessage) bool {
	from := membership.ReplicaID(m.From)
	if r.isUnpaged() && r.LacksWitnesses() {
		return true
	}
	if !r.isStranger(from) {
		return false
	}
	if _, taken := r.state.Group.Member(from); taken || r.state.Group.Removed(from) {
		// Raft only answers an older term's heartbeat with its own term. An owner that missed its removal learns of it so.
		return taken || m.Type != pb.MsgHeartbeat || m.Term >= r.raft.Term()
	}
	return r.askReferees(from) || r.seemsToFit(m)
}

// askReferees reports whether it had to. It asks the stranger too, which may be the owner.
func (r *Replica) askReferees(stranger membership.ReplicaID) bool {
	r.strangers.calledAt = r.state.Applied
	referees := r.referees()
	if len(referees) == 0 {
		return false
	}
	for _, node := range append(referees, stranger.Node()) {
		r.doubt.askHowFar(node)
	}
	return true
}

// seemsToFit reports whether Raft would take a stranger's append to fit the log. A member's log begins after the entry
// that added it, so a log that shares any entry with the sender's has that one too. Only a fork repeats an index and a term.
func (r *Replica) seemsToFit(m *wire.RaftMessage) bool {
	return m.Type == pb.MsgApp && (m.Index < r.Log().Hard.Commit || r.Log().Contains(raftlog.EntryID{Index: m.Index, Term: m.LogTerm}))
}

func (r *Replica) hearReferee(from cluster.NodeID, w *Word) {
	m, own := r.state.Group.On(from, r.roster.env.Peers.Mark(from).Disk)
	moved := w.Group.LastSerial > r.state.Group.LastSerial || !w.Holds && w.Replica >= m.ID
	if own && moved {
		r.strangers.movedOn = true
	}
	if moved && r.isHeir(w) {
		r.strangers.movedOn, r.doubt.vouched = true, true
	}
	// A replica that nobody has vouched for is silent, so it is sent no snapshot that would show this.
	if moved && w.Owns && !r.doubt.isVouched() && !w.Past.reaches(r.doubt.past()) {
		r.strangers.untraced = true
	}
}

// isHeir reports whether a word is of an owner whose log continues this replica's, and that has a majority without it. No referee that runs may object.
func (r *Replica) isHeir(w *Word) bool {
	other := func(m membership.Member) bool { return m.ID.Node() != r.state.Replica.Node() && r.roster.isLive(m) }
	return w.Owns && w.Group.HasMajority(other) && w.Past.reaches(r.doubt.past()) && !slices.ContainsFunc(r.state.Group.Members, r.doubt.inquiry().estranged)
}

// referees returns the nodes one of whose words a stranger waits for.
func (r *Replica) referees() (nodes []cluster.NodeID) {
	isLeft := func(m membership.Member) bool {
		node, env := m.ID.Node(), r.roster.env
		return r.roster.mayReturn(node) && (env.Peers.Agreed(node) == 0 || r.doubt.agreesWith(m))
	}
	if r.strangers.calledAt != r.state.Applied || r.strangers.movedOn || !r.state.Group.HasMajority(isLeft) {
		return nil
	}
	if r.doubt.inquiry().group.LastSerial > r.state.Group.LastSerial {
		return nil // The disk may have forgotten the move itself, and all the later voters have weighed each other.
	}
	for _, m := range r.state.Group.Members {
		if m.ID != r.state.Replica && isLeft(m) {
			nodes = append(nodes, m.ID.Node())
		}
	}
	return nodes
}

func (r *Replica) awaitsReferee() bool { return r.raft.Leader() == 0 && len(r.referees()) > 0 }
