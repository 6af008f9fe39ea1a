package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

func TestStatusAndTheListAgreeOnWhatIsSafe(t *testing.T) {
	type reports = []cluster.Report
	for name, c := range map[string]struct {
		change  func(reports) reports
		health  Health
		settled bool
	}{
		"all is well":          {func(r reports) reports { return r }, Healthy, true},
		"a node is down":       {func(r reports) reports { return r[:2] }, Degraded, false},
		"a disk is new":        {func(r reports) reports { r[2].Disk = 9; return r }, Degraded, false},
		"a store is unchecked": {func(r reports) reports { r[2].Searching = true; return r }, Degraded, false},
		"a seat is empty":      {func(r reports) reports { r[2].Seating, r[2].Ready = true, false; return r }, Degraded, false},
		"a voter is behind":    {func(r reports) reports { r[0].Owned[0].Behind = []cluster.DiskID{3}; return r }, Degraded, false},
		"one down, one behind": {func(r reports) reports { r[0].Owned[0].Behind = []cluster.DiskID{2}; return r[:2] }, Unavailable, false},
		"the shard is fenced":  {func(r reports) reports { r[0].Owned[0].Closed = true; return r }, Unavailable, true},
	} {
		ids := []cluster.NodeID{1, 2, 3}
		state := new(catalog.State)
		state.Shards, state.Replicas, state.Placements = 1, 3, []cluster.Placement{{Nodes: ids}}
		var all reports
		for _, id := range ids {
			state.Nodes = append(state.Nodes, cluster.Node{ID: id})
			all = append(all, cluster.Report{Node: id, Disk: cluster.DiskID(id), Ready: true})
		}
		all[0].Owned = []cluster.OwnedShard{{Voters: ids, Disks: []cluster.DiskID{1, 2, 3}, Settled: true}}
		seen := survey.New(&state.Map)
		for _, report := range c.change(all) {
			seen.Add(report)
		}
		require.Equal(t, c.health, sumUp(state, seen, catalog.Health{Voters: ids}).Health, name)
		require.Equal(t, c.settled, describeShard(state, seen, 0).Settled, name)
	}
}
