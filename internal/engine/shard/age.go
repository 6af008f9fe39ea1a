package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A new owner's odometer counts the time since the shard's last entry. A replica that got the entry late, or has been away
// or restarted since, can't vouch for all of that. So votes and heartbeats say how old their sender's last entry surely is,
// and a replica with the same one keeps the greatest age.
//
// A deadline must count from its entry's commit, which may come long after the entry was made. So a replica that does not know
// of that commit tells no age. When it learns of it, it counts from then, unless another replica has told it the age by then.

// heardAge has the earliest moment that any replica has told for the log that ends at last.
type heardAge struct {
	last raftlog.EntryID
	got  clock.Moment
}

// tellAge leaves out an entry from below format 5, as each node adds its own word on the time before the upgrade.
func (r *Replica) tellAge(m *wire.RaftMessage) {
	if !r.state.Times.Unmetered && !r.DeadlineWaits() {
		m.Age, m.Last = r.roster.env.Owners.Now.Since(r.leader.ownership.lastEntry()), r.raft.Last()
	}
}

// DeadlineWaits reports whether the replica has an entry that sets a deadline, and does not know it to have committed.
func (r *Replica) DeadlineWaits() bool {
	if o := r.leader.ownership.owner; o != nil {
		return o.DeadlineWaits()
	}
	return slices.ContainsFunc(r.Log().Unapplied(), func(e raftlog.Entry) bool { return hasWrites(e) && record.SetsDeadline(e.Data) })
}

// countFromLateCommit follows an entry of writes that has just been applied. An owner does its own counting.
func (r *Replica) countFromLateCommit(data []byte) {
	if r.leader.ownership.owner != nil {
		return
	}
	from := r.roster.env.Owners.Now.Moment - r.graceLeft()
	if r.got >= from || !record.SetsDeadline(data) {
		return
	}
	if heard := r.heardAge; heard.last.Index >= r.state.Applied.Index && r.Log().Contains(heard.last) {
		from = min(from, heard.got)
	}
	r.got = max(r.got, from)
}

// graceLeft returns what the later entries in the log have not counted of the last applied one's owner.CommitGrace.
func (r *Replica) graceLeft() clock.Moment {
	grace := uint64(owner.CommitGrace.Microseconds())
	for _, e := range slices.Backward(r.Log().Unapplied()) {
		if hasWrites(e) {
			last := entry.Read(e.Data).Times
			return clock.Moment(grace - min(grace, last.Odometer()-r.state.Times.Odometer()))
		}
	}
	return clock.Moment(grace)
}

func (r *Replica) hearAge(m *wire.RaftMessage) {
	if m.Age != 0 && r.endsWith(m.Last) {
		told := r.roster.env.Owners.Now.Moment - clock.Moment(m.Age)
		if r.got = min(r.got, told); r.heardAge.last != m.Last || told < r.heardAge.got {
			r.heardAge = heardAge{m.Last, told}
		}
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
