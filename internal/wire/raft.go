package wire

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/raftlog"
)

// Raft's messages have an encoding of their own here: with protobuf's, a message
// costs an allocation for each field, and nearly as much as Raft takes to handle it.

func appendRaft(buf []byte, m *pb.Message) []byte {
	buf = codec.AppendUint(buf, m.GetType())
	for _, n := range [...]uint64{m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit()} {
		buf = codec.AppendUint(buf, n)
	}
	buf = codec.AppendBool(buf, m.GetReject())
	if m.GetReject() {
		buf = codec.AppendUint(buf, m.GetRejectHint())
	}
	buf = codec.AppendBytes(buf, m.Context)
	buf = codec.AppendUint(buf, len(m.Entries))
	for _, e := range m.Entries {
		buf = codec.AppendUint(buf, e.GetTerm())
		buf = codec.AppendUint(buf, e.GetType())
		buf = codec.AppendBytes(buf, e.Data)
	}
	return buf
}

// raftMessage holds a message and the values that its fields point to.
type raftMessage struct {
	message pb.Message
	kind    pb.MessageType

	to, from, term, logTerm, index, commit uint64
	entry                                  [1]*pb.Entry
}

func readRaft(r *codec.Reader) *pb.Message {
	v := &raftMessage{
		kind: pb.MessageType(r.Uint()),
		to:   r.Uint(), from: r.Uint(), term: r.Uint(),
		logTerm: r.Uint(), index: r.Uint(), commit: r.Uint(),
	}
	m := &v.message
	m.Type, m.To, m.From, m.Term = &v.kind, &v.to, &v.from, &v.term
	m.LogTerm, m.Index, m.Commit = &v.logTerm, &v.index, &v.commit
	if r.Bool() {
		m.Reject, m.RejectHint = new(true), new(r.Uint())
	}
	if context := r.Bytes(); len(context) > 0 {
		m.Context = context
	}
	m.Entries = v.entry[:0]
	for i := range uint64(r.Count()) {
		id := raftlog.EntryID{Index: v.index + 1 + i, Term: r.Uint()}
		m.Entries = append(m.Entries, raftlog.NewEntry(id, pb.EntryType(r.Uint()), r.Bytes()))
	}
	if !travels(v.kind) || v.term == 0 {
		r.Fail()
	}
	return m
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
