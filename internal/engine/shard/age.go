package shard

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A new owner's odometer counts the time since the shard's last entry. A replica that got the entry late, or has been away
// or restarted since, can't vouch for all of that. So votes and heartbeats say how old their sender's last entry surely is,
// and a replica with the same one keeps the greatest age. Votes and appends also say when they were sent, so that their time on a slow link is not lost.

func (r *Replica) age() uint64 { return r.roster.env.Owners.Now.Since(r.leader.ownership.lastEntry()) }

// tellAge leaves out an entry from below format 5, as each node adds its own word on the time before the upgrade.
func (r *Replica) tellAge(m *wire.RaftMessage) {
	if !r.state.Times.Unmetered {
		m.Age, m.Last = r.age(), r.raft.Last()
		if m.Type != pb.MsgHeartbeat { // Those are many.
			m.Date = r.roster.env.Owners.Now.Told()
		}
	}
}

func (r *Replica) hearAge(m *wire.RaftMessage) {
	if m.Age != 0 && r.endsWith(m.Last) {
		r.got = min(r.got, r.roster.env.Owners.Now.SentAt(m.Date)-clock.Moment(m.Age))
	}
}

// endsWith keeps an entry's age from going to a later one, which the library has not yet given to the log.
func (r *Replica) endsWith(last raftlog.EntryID) bool { return last == r.raft.Last() && !r.appending }

// stepWrites gives Raft an append that has writes.
func (r *Replica) stepWrites(m *wire.RaftMessage) (flush bool) {
	r.got = max(r.got, r.roster.env.Owners.Now.MadeBy(m.Date))
	flush = r.raft.Step(m)
	r.appending = !r.raft.OnFastPath()
	return flush
}

// dateAppend spares shards without deadlines the bytes.
func (r *Replica) dateAppend(m *wire.RaftMessage) {
	if owner := r.leader.ownership.owner; r.state.Expiring || owner != nil && owner.Expiring() {
		m.Date = r.roster.env.Owners.Now.Told()
	}
}

// UnloggedAge returns the age of the last entry, if the shard may have deadlines and no owner logs the time. Otherwise it is 0.
func (r *Replica) UnloggedAge() uint64 {
	owned := r.Owns() || r.raft.Leader() != 0 && !r.raft.Leads()
	if owned || !r.state.Expiring && r.state.Applied == r.raft.Last() {
		return 0
	}
	return r.age()
}

// WasOld says how old a log that ends with last was, as the node's stopwatch started.
func (r *Replica) WasOld(last raftlog.EntryID, age uint64) {
	if r.endsWith(last) && !r.state.Times.Unmetered {
		r.got = min(r.got, -clock.Moment(age))
	}
}
