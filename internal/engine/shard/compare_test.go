package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/statement"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// comparer is a replica on node 1 that has applied an entry. It is in doubt, so when it steps a request, it only notes
// the sender among its callers.
type comparer struct{ *Replica }

func newComparer(keepers cluster.Keepers) comparer {
	env := &Env{Identity: new(identity.Identity), Map: new(cluster.Map), Outbox: &wire.Outbox{Limits: new(limit.Table)}}
	env.Owners.Now, env.Statements = new(clock.Now), statement.New(cluster.Keeper{}, 1, keepers, nil)
	env.Caution = Holding
	r := &Replica{state: Summary{Replica: 1, terms: pastTerms{{number: 1, first: 1, id: 1}}}}
	r.roster = roster{env: env, state: &r.state}
	r.doubt = doubt{roster: r.roster, raft: &r.raft, Doubt: Doubt{active: true, asking: true}}
	return comparer{r}
}

// meetRun makes a new run of node 2 the one that the replica's node knows.
func (c comparer) meetRun(nonce uint64) {
	c.roster.env.Peers = liveness.New(2, &identity.Identity{Runs: []identity.Run{{Boot: identity.Boot{Nonce: nonce}}}})
}

func (c comparer) holdRequest() { c.hold(&wire.RaftMessage{Type: pb.MsgVote, From: 2, To: 1}) }

func (c comparer) hearList() {
	c.noteComparison(2, &Word{Holds: true, Replica: 2, Past: c.state.Past()})
}

func TestEachRunOfAMemberIsComparedAnew(t *testing.T) {
	c := newComparer(cluster.Keepers{})
	c.meetRun(7)
	require.True(t, c.mustCompare(2))
	c.hearList()
	require.False(t, c.mustCompare(2))
	c.meetRun(8)
	require.True(t, c.mustCompare(2))
}

func TestHeldRequestPassesOnlyWithTheRunThatSentIt(t *testing.T) {
	c := newComparer(cluster.Keepers{})
	c.meetRun(7)
	c.holdRequest()
	c.meetRun(8)
	c.hearList()
	require.Empty(t, c.doubt.callers)

	c.holdRequest()
	c.hearList()
	require.Equal(t, []cluster.NodeID{2}, c.doubt.callers)
}

// Where a cluster has keepers, each link starts closed.
func TestHeldRequestPassesNoClosedLink(t *testing.T) {
	c := newComparer(cluster.Keepers{List: cluster.KeeperList{{Node: 3}}})
	c.meetRun(7)
	c.holdRequest()
	c.hearList()
	require.False(t, c.mustCompare(2))
	require.Empty(t, c.doubt.callers)
}

func TestEveryKindOfRequestAwaitsTheComparison(t *testing.T) {
	c := newComparer(cluster.Keepers{})
	c.meetRun(7)
	for _, kind := range []pb.MessageType{pb.MsgApp, pb.MsgHeartbeat, pb.MsgPreVote, pb.MsgVote} {
		require.True(t, c.awaitsComparison(&wire.RaftMessage{Type: kind, From: 2, To: 1}), kind)
	}
}
