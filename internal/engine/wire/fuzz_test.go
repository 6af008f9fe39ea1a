package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

const peer = 2

func pack(heartbeat *liveness.Heartbeat, messages []wire.Message) []byte {
	outboxes := make([]wire.Outbox, 4)
	for _, m := range messages {
		outboxes[wire.SectionOf(m.Shard)/4].Send(peer, &m)
	}
	return wire.Pack(peer, heartbeat, outboxes)
}

func unpack(data []byte) (heartbeat liveness.Heartbeat, messages []wire.Message, err error) {
	packet, err := wire.Unpack(data)
	for _, section := range packet.Sections {
		for r := codec.NewReader(section); r.More() && err == nil; {
			var m wire.Message
			err = wire.ReadMessage(&r, &m)
			messages = append(messages, m)
		}
	}
	return packet.Heartbeat, messages, err
}

// No packet may panic the decoder, and whatever it accepts must survive being sent on.
func FuzzPacket(f *testing.F) {
	entry := raftlog.Entry{EntryID: raftlog.EntryID{Index: 8, Term: 2}, Data: []byte("data")}
	for shard, m := range []wire.Message{
		{Kind: wire.Raft, Raft: wire.RaftMessage{Type: pb.MsgApp, Term: 2, Index: 7, Entries: []raftlog.Entry{entry}}},
		{Kind: wire.Raft, Raft: wire.RaftMessage{Type: pb.MsgAppResp, Term: 2, Reject: true}},
		{Kind: wire.Raft, Raft: wire.RaftMessage{Type: pb.MsgHeartbeat, Term: 2, LeaderCommit: 9, HeldBy: 77}},
		{Kind: wire.Raft, Raft: wire.RaftMessage{Type: pb.MsgHeartbeatResp, Term: 2, Unwilling: true}},
		{Kind: wire.Forward, ID: 5, Body: []byte("request")},
		{Kind: wire.Forward, ID: 6, Body: []byte("request"), Sender: 1 << 31},
		{Kind: wire.Forward, ID: 6, Body: []byte("request"), Sender: 1, Scoped: true},
		{Kind: wire.Reply, ID: 5, Body: []byte("response")},
		{Kind: wire.WhoOwns},
		{Kind: wire.Owner, Node: 3, Term: 4},
		{Kind: wire.IsMember, ID: 6},
		{Kind: wire.Removed, ID: 6},
		{Kind: wire.HowFar, ID: 7},
		{Kind: wire.Word, ID: 7, Term: 3, Last: raftlog.EntryID{Index: 9, Term: 2}, Body: []byte("word")},
		{Kind: wire.StillLeads, ID: 6, Term: 3},
		{Kind: wire.LeadsNot, ID: 6, Term: 3},
		{Kind: wire.Lost, ID: 7},
		{Kind: wire.Terms, Body: []byte("past")},
	} {
		m.Shard = uint32(shard)
		sent := liveness.Heartbeat{Format: cluster.NewestFormat, Sent: 1, Watching: true, Pace: liveness.Pace{Taken: uint64(shard % 2)}}
		if shard%3 == 0 {
			sent.Reach = liveness.Reach{Clogged: []cluster.NodeID{3, 300}, Sound: []cluster.NodeID{2}}
			sent.TakesPart, sent.Retired = true, shard%2 == 0
			sent.Pace.Link, sent.Relapses, sent.WitnessedTrail = 5, 6, append(sent.Trail, sent.Mark)
		}
		packet := pack(&sent, []wire.Message{m, m})
		heartbeat, messages, err := unpack(packet)
		require.NoError(f, err)
		require.Equal(f, sent, heartbeat)
		require.Len(f, messages, 2)
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		heartbeat, messages, err := unpack(data)
		if err != nil {
			return
		}
		again, resent, err := unpack(pack(&heartbeat, messages))
		require.NoError(t, err)
		require.Equal(t, heartbeat, again)
		require.Len(t, resent, len(messages))
	})
}

// Even a packet that has nothing new shuts out a program that is too old for its cluster.
func TestPacketOfAnotherFormatIsNotRead(t *testing.T) {
	for _, format := range []cluster.Format{cluster.BaseFormat - 1, cluster.Format10 + 1} {
		packet := pack(&liveness.Heartbeat{}, nil)
		packet[0] = byte(format)
		_, _, err := unpack(packet)
		require.ErrorContains(t, err, "this node reads only")
	}
}
