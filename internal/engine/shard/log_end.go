package shard

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Replicas in doubt wait for a lost replica's longer log (lost.go), and a full disk can't take the snapshot that would mend it.
// So it passes the end of its log on. The receiver only appends, and ends up with a log that the sender has had, so
// whatever it can then win, the sender could have won. Nothing is committed or acknowledged by this.

// EntriesAfter returns copies of about so many bytes of the entries that follow one, if the replica is lost and has not applied them.
func (r *Replica) EntriesAfter(last raftlog.EntryID, size int) (entries []raftlog.Entry) {
	if !r.Lost() || r.Superseded() || last.Index < r.state.Applied.Index || !r.Log().Contains(last) {
		return nil
	}
	for _, e := range r.Log().Unapplied() {
		if e.Index > last.Index && size > 0 {
			entries, size = append(entries, raftlog.Entry{EntryID: e.EntryID, Type: e.Type, Data: bytes.Clone(e.Data)}), size-len(e.Data)
		}
	}
	return entries
}

// TakeLogEnd appends a lost member's entries, if they follow this log, and the replica waits for a longer one. It returns the end of the log, and whether it still waits.
func (r *Replica) TakeLogEnd(from *Summary, after raftlog.EntryID, entries []raftlog.Entry) (last raftlog.EntryID, waits bool) {
	_, member := r.state.Group.Member(from.Replica)
	told := r.doubt.words[from.Replica.Node()].Replica == from.Replica
	if last = r.raft.Last(); !member || !told || !r.SharesHistory(from) || r.Superseded() || r.doubt.silences() || !r.doubt.suspects(last) || r.raft.Leader() != 0 {
		return last, false
	}
	m := &wire.RaftMessage{
		Type: pb.MsgApp, From: uint64(from.Replica), To: uint64(r.state.Replica), Term: r.raft.Term(), LogTerm: after.Term, Index: after.Index, Entries: entries,
	}
	before := after
	outOfLine := slices.ContainsFunc(entries, func(e raftlog.Entry) (wrong bool) {
		wrong, before = e.Index != before.Index+1 || e.Term < before.Term || e.Term > m.Term, e.EntryID
		return wrong
	})
	if len(entries) > 0 && after == last && !outOfLine && !r.raft.HoldsMessages() && r.roster.env.takesIn(m) {
		r.stepWrites(m)
		r.raft.ForgetLeader()
	}
	return r.raft.Last(), r.doubt.suspects(r.raft.Last())
}
