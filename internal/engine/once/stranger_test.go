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
	const early, late = 100, 300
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
		seq     uint64
		want    Origin
	}{
		"never restored":                        {founded, of("a", 0), early, Stranger},
		"the source, on any clock":              {restoredOnce, of("b", 0), late, OtherCluster},
		"a second original":                     {restoredOnce, of("a", 0), early, Stranger},
		"an earlier restore of the same backup": {restoredOnce, of("a", 7), early, OtherCluster},
		"the source's unlisted source":          {restoredTwice, of("a", 0), early, OtherCluster},
		"a cluster that outlived the restore":   {restoredTwice, of("a", 7), late, Stranger},
		"the source's listed source":            {listed, of("a", 0), late, OtherCluster},
		"one that a whole list lacks":           {listed, of("c", 7), early, Stranger},
	} {
		var origins Origins
		origins.Use(c.layout)
		require.Equal(t, c.want, origins.Of(c.lineage, c.seq, 0), name)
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
