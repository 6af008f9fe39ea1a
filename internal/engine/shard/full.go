package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// takesCommitAlone is for an append whose entries a full disk has no room for. It reports whether the replica needs
// the message all the same, and then cuts off the entries that the log lacks. A heartbeat commits only what its sender knows
// the follower to have, so after a lost answer or a new term, only an append lets the replica apply what it holds and free that room.
// Each such message commits an entry or corrects the leader, so the two do not go on exchanging them.
func (r *Replica) takesCommitAlone(m *wire.RaftMessage) bool {
	log := r.Log()
	if !r.roster.env.Owners.DiskIsFull() || log.Hard.Commit >= min(m.Commit, log.Last().Index) {
		return false
	}
	held := slices.IndexFunc(m.Entries, func(e raftlog.Entry) bool { return !log.Contains(raftlog.EntryID{Index: e.Index, Term: e.Term}) })
	if held >= 0 {
		m.Entries = m.Entries[:held]
	}
	return held != 0 || m.Index != log.Hard.Commit
}
