package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAVoteForAForgottenTermIsNeverCounted(t *testing.T) {
	vote := &pb.Message{Type: pb.MsgVoteResp.Enum(), From: new(uint64(2)), Term: new(uint64(5))}
	var b ballot
	require.True(t, b.keeps(vote, 4))
	require.Empty(t, b.early)
	require.True(t, b.keeps(vote, 5))
	require.Len(t, b.early, 1)
}
