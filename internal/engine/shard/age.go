package shard

import (
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A new owner's odometer counts the time since the shard's last entry. A replica that got the entry late, or has been away
// or restarted since, can't vouch for all of that. So votes and heartbeats say how old their sender's last entry surely is,
// and a replica with the same one keeps the greatest age.

// tellAge leaves out an entry from below format 5, as each node adds its own word on the time before the upgrade.
func (r *Replica) tellAge(m *wire.RaftMessage) {
	if !r.state.Times.Unmetered {
		m.Age, m.Last = r.roster.env.Owners.Now.Since(r.leader.ownership.lastEntry()), r.raft.Last()
	}
}

// countFromLateCommit is for each entry of writes that a leader applies. If it commits only now what it left waiting as an
// earlier owner, the deadlines in that count from now. Any other heir must assume that the entry has been committed for long.
func (o *ownership) countFromLateCommit() {
	if o.owner == nil && o.state.Applied.Term == o.leftDeadlineIn {
		*o.got = clock.Moment(o.env.Owners.Now.Stopwatch)
	}
}

func (r *Replica) hearAge(m *wire.RaftMessage) {
	if m.Age != 0 && r.endsWith(m.Last) {
		r.got = min(r.got, r.roster.env.Owners.Now.Moment-clock.Moment(m.Age))
	}
}

// endsWith keeps an entry's age from going to a later one, which the library has not yet given to the log.
func (r *Replica) endsWith(last raftlog.EntryID) bool { return last == r.raft.Last() && !r.appending }

// stepWrites gives Raft an append that has writes.
func (r *Replica) stepWrites(m *wire.RaftMessage) (flush bool) {
	r.got = r.roster.env.Owners.Now.Moment
	flush = r.raft.Step(m)
	r.appending = !r.raft.OnFastPath()
	return flush
}
