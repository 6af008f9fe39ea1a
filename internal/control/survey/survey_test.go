package survey

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestAShardIsOwnerlessOnlyIfTwoSurveysSaySoOrItsOwnerIsGone(t *testing.T) {
	const handedOver, beingHandedOver, ownerless, orphaned = 0, 1, 2, 3
	m := new(cluster.Map)
	m.Shards = 4
	first, second := New(m), New(m)
	first.Add(cluster.Report{Node: 1, Owned: []cluster.OwnedShard{{Shard: beingHandedOver}}})
	first.Add(cluster.Report{Node: 2, Owned: []cluster.OwnedShard{{Shard: orphaned}}})
	second.Add(cluster.Report{Node: 1, Owned: []cluster.OwnedShard{{Shard: handedOver}}})

	filled := second.FilledFrom(first)
	require.NotZero(t, filled.Shards[handedOver].Owner)
	require.NotZero(t, filled.Shards[beingHandedOver].Owner)
	require.Zero(t, filled.Shards[ownerless].Owner)
	require.Zero(t, filled.Shards[orphaned].Owner)
	require.Zero(t, second.Shards[beingHandedOver].Owner, "others share the survey")
}

func TestOneNodesTimeIsNotTheClusters(t *testing.T) {
	s := New(&cluster.Map{})
	require.Zero(t, s.Now())
	for id, now := range []uint64{0, 1, 100, 101, 1_000_000, 102} {
		s.Add(cluster.Report{Node: cluster.NodeID(id + 1), Now: now})
	}
	require.EqualValues(t, 101, s.Now())
}
