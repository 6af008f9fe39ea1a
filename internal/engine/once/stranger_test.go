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

func TestOnlyAPredecessorsIDIsSettled(t *testing.T) {
	of := func(id string, recovery uint64) cluster.LineageName {
		return cluster.LineageName{Cluster: (&cluster.Map{ID: id}).LineageName().Cluster, Recovery: recovery}
	}
	founded := &cluster.Map{ID: "ours"}
	restoredOnce := &cluster.Map{ID: "ours", Restore: &cluster.Restore{Source: "b", First: 1, Fence: 200}}
	restoredTwice := &cluster.Map{ID: "ours", Restore: &cluster.Restore{Source: "b", First: 2, Fence: 200}}
	listed := &cluster.Map{ID: "ours", Restore: restoredTwice.Restore}
	listed.Predecessors = listed.Predecessors.With("a").With("b")

	for name, c := range map[string]struct {
		layout  *cluster.Map
		lineage cluster.LineageName
		want    Origin
	}{
		"never restored":                      {founded, of("a", 0), Stranger},
		"the source":                          {restoredOnce, of("b", 0), OtherCluster},
		"a second original":                   {restoredOnce, of("a", 0), Stranger},
		"perhaps an earlier restore":          {restoredOnce, of("a", 7), Stranger},
		"perhaps the source's source":         {restoredTwice, of("a", 0), Stranger},
		"a cluster that outlived the restore": {restoredTwice, of("a", 7), Stranger},
		"the source's listed source":          {listed, of("a", 0), OtherCluster},
		"one that a whole list lacks":         {listed, of("c", 7), Stranger},
	} {
		var origins Origins
		origins.Use(c.layout)
		require.Equal(t, c.want, origins.Of(c.lineage, 0), name)
	}
}

// Neither a fence, nor a later write of the client, nor the end of the window says what another cluster has done.
func TestStrangersIDIsNeverRefusedForGood(t *testing.T) {
	policy, times := Policy{Window: time.Minute}, entry.Times{Time: 500, Horizon: 100, KeptFrom: 50, Fence: 300}
	for seq, want := range map[uint64]api.Outcome{
		75: api.Outcome_EXPIRED, 200: api.Outcome_UNKNOWN, 400: api.Outcome_UNKNOWN,
	} {
		for _, found := range []state.Found{{}, {Latest: 450}} {
			attempt := Attempt{Seq: seq, Origin: Stranger}
			require.Equal(t, want, policy.Judge(attempt, times, found).Answer().Outcome)
			require.Equal(t, want, LookUp(attempt, found, times, times.KeptFrom).Outcome)
		}
	}
}
