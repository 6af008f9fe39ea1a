package shard

import (
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A bad block in the store takes part of a replica's applied state, but neither its
// log nor its vote. So it keeps its seat, and falls silent as if its node were down.
// Its log then stands still, the others' applied state passes it, and an ordinary
// snapshot can take the place of both without a loss of anything that it acknowledged.

// Lose tells a replica that has just started that its applied state is not whole.
func (r *Replica) Lose() { r.doubt.lost = true }

// Lost reports whether the replica waits for a snapshot after Lose.
func (r *Replica) Lost() bool { return !r.raft.OnFastPath() && r.doubt.lost }

func (r *Replica) askForSnapshot() {
	for _, node := range r.roster.peerNodes() {
		r.roster.tell(node, wire.Message{Kind: wire.Lost, ID: uint64(r.state.Replica), Last: r.raft.Last()})
	}
}

// ToldLost makes an owner send a snapshot. A replica declines one that its log has
// the end of, so the owner of a quiet shard must first get an entry further.
func (r *Replica) ToldLost(id membership.ReplicaID, last raftlog.EntryID) {
	switch m, member := r.state.Group.Member(id); {
	case !member || !r.Owns():
	case last.Before(r.state.Applied):
		r.leader.repair.wishForSnapshot(m)
	case r.raft.Last() == r.state.Applied:
		r.leader.ownership.logTime()
	}
}
