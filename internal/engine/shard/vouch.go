package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Marks are between disks, so a member that is newer than a copy of the cluster can't tell that copy's replicas from the
// real ones. But a majority of a replica's own voters has one that can. So it goes by those, whoever leads now.

// MayHaveForked reports whether the replica must not make way for a snapshot of the replica next, or for a tombstone (0).
// Those may come from a member of another history, which has no mark against this disk.
func (r *Replica) MayHaveForked(next membership.ReplicaID) bool {
	d := &r.doubt
	estranged := func(m membership.Member) bool {
		// One that was removed will never send the packet that could clear it.
		return m.Votes() && d.env.Peers.Estranged(m.ID.Node()) && !d.inquiry().removed(m.ID.Node())
	}
	return !r.Superseded() && (!d.isVouched() || (d.asking || next != r.state.Replica) && slices.ContainsFunc(r.state.Group.Members, estranged))
}

// isVouched keeps a copy's replica from following members that are newer than the copy, and so have no mark against it.
func (d *doubt) isVouched() bool {
	d.vouched = d.vouched || d.active || d.state.Group.HasMajority(d.agreesWith) || len(d.unweighed()) == 0
	return d.vouched
}

func (d *doubt) agreesWith(m membership.Member) bool {
	return d.env.Peers.Agreed(m.ID.Node()) != 0 && d.env.Peers.Mark(m.ID.Node()).Disk == m.Disk
}

// unweighed returns the nodes of its own voters that may yet have a mark against the disk.
func (d *doubt) unweighed() (nodes []cluster.NodeID) {
	for _, m := range d.state.Group.Members {
		if node := m.ID.Node(); m.Votes() && d.env.Peers.Agreed(node) == 0 && d.listed(node) && !slices.Contains(d.env.Waived, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// isOfAnotherHistory reports whether Raft would take an append to fit a log that it cannot fit. A member's log begins
// after the entry that added it, so a log that shares any entry with the sender's has that one too. Only a fork repeats an index and a term.
func (r *Replica) isOfAnotherHistory(m *wire.RaftMessage) bool {
	return r.neverHeardOf(membership.ReplicaID(m.From)) &&
		(m.Index < r.Log().Hard.Commit || r.Log().Contains(raftlog.EntryID{Index: m.Index, Term: m.LogTerm}))
}

// HearsStranger reports whether the leader's heartbeats are all that the replica has of it. Their logs may be of two histories.
func (r *Replica) HearsStranger() bool { return r.neverHeardOf(r.raft.Leader()) }

// neverHeardOf reports whether no entry that the replica has can have added that member.
func (r *Replica) neverHeardOf(id membership.ReplicaID) bool {
	_, member := r.state.Group.Member(id)
	return !member && !r.state.Group.Removed(id) && !slices.ContainsFunc(r.Log().Unapplied(), raftlog.Entry.ChangesMembers)
}
