package once

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestOriginsGoByEachShardsOwnRecovery(t *testing.T) {
	// All three shards were restored. Then the second was recovered, and later the third.
	layout := &cluster.Map{
		ID: "ours", Generations: []uint64{1, 5, 9}, Restore: &cluster.Restore{Source: "old", First: 1, Last: 1, Fence: 2},
		Recoveries: []cluster.Recovery{{ID: 70, Generation: 1}, {ID: 20, Generation: 5}, {ID: 30, Generation: 9}},
	}
	ours := func(recovery uint64) cluster.LineageName {
		return cluster.LineageName{Cluster: layout.LineageName().Cluster, Recovery: recovery}
	}
	var origins Origins
	origins.Use(layout)
	for lineage, want := range map[cluster.LineageName][3]Origin{
		{}:       {Untold, Untold, Untold},
		ours(0):  {Here, BeforeRecovery, BeforeRecovery},
		ours(70): {Here, BeforeRecovery, BeforeRecovery},
		ours(20): {Here, Here, BeforeRecovery},
		ours(30): {Here, Here, Here},
		ours(40): {UnknownRecovery, UnknownRecovery, UnknownRecovery},

		{Cluster: cluster.FirstLineage("old").Cluster, Recovery: 30}: {OtherCluster, OtherCluster, OtherCluster},

		{Cluster: 1, Recovery: 30}: {Stranger, Stranger, Stranger},
	} {
		require.Equal(t, want, [3]Origin{origins.Of(lineage, 0), origins.Of(lineage, 1), origins.Of(lineage, 2)}, "%+v", lineage)
	}
}

func TestLineageFencesAnIDWhateverItsSeq(t *testing.T) {
	policy, times := Policy{Window: time.Minute}, entry.Times{Time: 500, Horizon: 100, KeptFrom: 50}
	record := state.Found{Record: &entry.Completion{Answer: api.AppendMessage(nil, &api.Answer{Outcome: api.Outcome_APPLIED})}}
	for origin, want := range map[Origin]api.Cause{
		OtherCluster: api.Cause_NEVER_ARRIVED, BeforeRecovery: api.Cause_LOST, UnknownRecovery: api.Cause_RESTORING,
	} {
		for _, seq := range []uint64{400, 1 << 40} {
			attempt := Attempt{Seq: seq, After: 300, Origin: origin}
			require.Equal(t, want, policy.Judge(attempt, times, state.Found{}).Answer().Cause)
			require.Equal(t, want, LookUp(attempt, state.Found{}, times, times.KeptFrom).Cause)
			require.Equal(t, Recorded, policy.Judge(attempt, times, record))
			require.Equal(t, api.Outcome_APPLIED, LookUp(attempt, record, times, times.KeptFrom).Outcome)
		}
	}
}

// A device goes on queueing while a recovered shard is closed. No lost replica can have seen those ids.
func TestIDWithTheNewLineageIsNeverLost(t *testing.T) {
	times := entry.Times{Time: 500, Horizon: 100, KeptFrom: 50, Lost: 200, Fence: 300}
	attempt := Attempt{Seq: 150, Origin: Here}
	require.Equal(t, Fenced, Policy{Window: time.Minute}.Judge(attempt, times, state.Found{}))
	require.Equal(t, api.Cause_NEVER_ARRIVED, LookUp(attempt, state.Found{}, times, times.KeptFrom).Cause)
}

// An operator may have given that history up. Its clients must not wait for as long as outcomes are kept.
func TestIDOfAnUnknownRecoveryIsLostOncePastItsWindow(t *testing.T) {
	times := entry.Times{Time: 500, Horizon: 100, KeptFrom: 50}
	require.Equal(t, api.Cause_LOST, LookUp(Attempt{Seq: 99, Origin: UnknownRecovery}, state.Found{}, times, times.KeptFrom).Cause)
}

func TestIDOfARecoveryThatPeersHaveWaitsForItsMap(t *testing.T) {
	layout, times := &cluster.Map{ID: "ours"}, entry.Times{Time: 500, Horizon: 100, KeptFrom: 50}
	origins := Origins{Coming: 40}
	origins.Use(layout)
	origin := origins.Of(cluster.LineageName{Cluster: layout.LineageName().Cluster, Recovery: 40}, 0)
	require.Equal(t, api.Cause_RESTORING, LookUp(Attempt{Seq: 99, Origin: origin}, state.Found{}, times, times.KeptFrom).Cause)
	require.Equal(t, Elsewhere, Policy{Window: time.Minute}.Judge(Attempt{Seq: 150, Origin: origin}, times, state.Found{}))
}
