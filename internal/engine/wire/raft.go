package wire

import (
	"bytes"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// RaftMessage is a message between two replicas. It has the fields of the Raft
// library's own, which would cost an allocation for each, and a few more.
type RaftMessage struct {
	Type           pb.MessageType
	To, From, Term uint64

	LogTerm, Index, Commit uint64
	Reject                 bool
	RejectHint             uint64
	// Context is the number of a heartbeat and of its answer, or what the
	// sender of a pre-vote or of its answer has applied.
	Context []byte
	Entries []raftlog.Entry

	// The library never sees the rest.

	// LeaderCommit, in a heartbeat, is the leader's own commit index. Commit may lag behind it.
	LeaderCommit uint64
	// HeldBy, in a heartbeat, is the disk on which the addressee was once durable, or 0.
	HeldBy cluster.DiskID
	// Unwilling, in the answer to a heartbeat, says that the sender would refuse a leadership transfer.
	Unwilling bool
	// Age, unless it is 0, is for how many µs the sender's log has surely had no new writes. That log ends with Last.
	Age  uint64
	Last raftlog.EntryID
}

// TellsAge reports whether a message of its kind has an Age.
func (m *RaftMessage) TellsAge() bool {
	return m.Type != pb.MsgApp && m.Type != pb.MsgAppResp && m.Type != pb.MsgHeartbeatResp
}

// FromLibrary converts a message of the Raft library.
func FromLibrary(m *pb.Message) RaftMessage {
	return RaftMessage{
		Type: m.GetType(), To: m.GetTo(), From: m.GetFrom(), Term: m.GetTerm(),
		LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(),
		Context: m.Context, Entries: raftlog.FromLibrary(m.Entries),
	}
}

// ToLibrary returns a copy that the Raft library may keep.
func (m *RaftMessage) ToLibrary() *pb.Message {
	kept := *m
	return &pb.Message{
		Type: &kept.Type, To: &kept.To, From: &kept.From, Term: &kept.Term,
		LogTerm: &kept.LogTerm, Index: &kept.Index, Commit: &kept.Commit,
		Reject: &kept.Reject, RejectHint: &kept.RejectHint,
		Context: bytes.Clone(m.Context), Entries: raftlog.ToLibrary(m.Entries),
	}
}

func appendRaft(buf []byte, m *RaftMessage) []byte {
	buf = codec.AppendUints(buf, uint64(m.Type), m.To, m.From, m.Term, m.LogTerm, m.Index, m.Commit)
	buf = codec.AppendBool(buf, m.Reject)
	if m.Reject {
		buf = codec.AppendUint(buf, m.RejectHint)
	}
	buf = codec.AppendBytes(buf, m.Context)
	buf = codec.AppendUint(buf, len(m.Entries))
	for i := range m.Entries {
		e := &m.Entries[i]
		buf = codec.AppendUint(buf, e.Term)
		buf = codec.AppendUint(buf, e.Type)
		buf = codec.AppendBytes(buf, e.Data)
	}
	switch m.Type {
	case pb.MsgHeartbeat:
		buf = codec.AppendUint(buf, m.LeaderCommit)
		buf = codec.AppendUint(buf, m.HeldBy)
	case pb.MsgHeartbeatResp:
		buf = codec.AppendBool(buf, m.Unwilling)
	}
	if m.TellsAge() {
		if buf = codec.AppendUint(buf, m.Age); m.Age != 0 {
			buf = codec.AppendUints(buf, m.Last.Index, m.Last.Term)
		}
	}
	return buf
}

// readRaft fills in m, which must be empty.
func readRaft(r *codec.Reader, m *RaftMessage) {
	var n [7]uint64
	r.Uints(n[:])
	m.Type, m.To, m.From, m.Term, m.LogTerm, m.Index, m.Commit = pb.MessageType(n[0]), n[1], n[2], n[3], n[4], n[5], n[6]
	m.Reject = r.Bool()
	if m.Reject {
		m.RejectHint = r.Uint()
	}
	if context := r.Bytes(); len(context) > 0 {
		m.Context = context
	}
	for i := range uint64(r.Count()) {
		m.Entries = append(m.Entries, raftlog.Entry{})
		e := &m.Entries[i]
		e.Index, e.Term, e.Type, e.Data = m.Index+1+i, r.Uint(), pb.EntryType(r.Uint()), r.Bytes()
	}
	switch m.Type {
	case pb.MsgHeartbeat:
		m.LeaderCommit, m.HeldBy = r.Uint(), cluster.DiskID(r.Uint())
	case pb.MsgHeartbeatResp:
		m.Unwilling = r.Bool()
	}
	if m.TellsAge() {
		if m.Age = r.Uint(); m.Age != 0 {
			m.Last.Index, m.Last.Term = r.Uint(), r.Uint()
		}
	}
	if !travels(m.Type) || m.Term == 0 {
		r.Fail()
	}
}

// travels reports whether one replica may send another a message of this kind.
// Proposals and reads are not forwarded by Raft, and snapshots have streams of their own.
func travels(kind pb.MessageType) bool {
	switch kind {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp,
		pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
		return true
	}
	return false
}
