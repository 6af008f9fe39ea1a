package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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
		"a seat is empty": {func(r reports) reports {
			r[2].Member, r[2].Readiness = cluster.MemberInRepair, cluster.TakesTraffic
			return r
		}, Degraded, false},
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
			all = append(all, cluster.Report{Node: id, Disk: cluster.DiskID(id), Readiness: cluster.Ready})
		}
		all[0].Owned = []cluster.OwnedShard{{Voters: ids, Disks: []cluster.DiskID{1, 2, 3}, Settled: true}}
		seen := survey.New(&state.Map)
		for _, report := range c.change(all) {
			seen.Add(report)
		}
		seen.CountSeats(ids)
		require.Equal(t, c.health, sumUp(state, seen, catalog.Health{Voters: ids}).Health, name)
		require.Equal(t, c.settled, describeShard(state, seen, 0).Settled, name)
	}
}

// The one shard is sound throughout, on nodes 1 to 3. Every node has just started.
func TestNoAllClearWhileTheCatalogIsShortOfAVote(t *testing.T) {
	type ids = []cluster.NodeID
	for name, c := range map[string]struct {
		replicas                        int
		seats, voters, silent, voteless ids
		health                          Health
		settled                         bool
	}{
		"all vote":                {3, ids{1, 2, 4}, ids{1, 2, 4}, nil, ids{3}, Healthy, true},
		"a member is starting":    {3, ids{1, 2, 4}, ids{1, 2}, nil, ids{3}, Healthy, true},
		"a seat has no node":      {3, ids{1, 2}, ids{1, 2}, nil, ids{3, 4}, Degraded, false},
		"a seat is new":           {3, ids{1, 2, 4}, ids{1, 2}, nil, ids{3, 4}, Degraded, false},
		"a seat's node is silent": {3, ids{1, 2, 4}, ids{1, 2}, ids{4}, ids{3}, Degraded, false},
		"one replica needs one":   {1, ids{1}, ids{1}, nil, ids{2, 3, 4}, Healthy, true},
	} {
		state := &catalog.State{Seats: c.seats}
		state.Shards, state.Replicas, state.Placements = 1, c.replicas, []cluster.Placement{{Nodes: ids{1, 2, 3}}}
		seen := survey.New(&state.Map)
		for id := cluster.NodeID(1); id <= 4; id++ {
			state.Nodes = append(state.Nodes, cluster.Node{ID: id})
			report := cluster.Report{Node: id, Disk: cluster.DiskID(id), Readiness: cluster.Ready}
			if slices.Contains(c.voteless, id) {
				report.Member = cluster.NoMember
			}
			if id == 1 {
				report.Owned = []cluster.OwnedShard{{Voters: ids{1, 2, 3}, Disks: []cluster.DiskID{1, 2, 3}, Settled: true}}
			}
			if !slices.Contains(c.silent, id) {
				seen.Add(report)
			}
		}
		seen.CountSeats(c.seats)
		assert.Equal(t, c.health, sumUp(state, seen, catalog.Health{Voters: c.voters}).Health, name)
		assert.Equal(t, c.settled, describeShard(state, seen, 0).Settled, name)
	}
}

func TestStatusNamesANodeThatHasGivenItsShardsAway(t *testing.T) {
	state := new(catalog.State)
	state.Nodes = []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}
	seen := survey.New(&state.Map)
	seen.Add(cluster.Report{Node: 1})
	seen.Add(cluster.Report{Node: 2, Slow: true, SlowBecause: "its links are late"})
	require.Equal(t, map[string]string{"n2": "its links are late"}, sumUp(state, seen, catalog.Health{}).Slow)
}

func TestStatusAdvisesARebuildOnlyIfMostMembersAreLost(t *testing.T) {
	state := &catalog.State{Seats: []cluster.NodeID{1, 2, 3}}
	state.Nodes = []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}}
	seen := survey.New(&state.Map)
	problems := func(voters ...cluster.NodeID) string {
		return strings.Join(sumUp(state, seen, catalog.Health{Voters: voters}).Problems, "\n")
	}
	seen.Add(cluster.Report{Node: 1, Member: cluster.NoMember})
	require.NotContains(t, problems(), "rebuild", "the silent ones may return")
	seen.Add(cluster.Report{Node: 2, Member: cluster.NoMember})
	require.Regexp(t, "no member on n1,n2.*waybill catalog rebuild", problems())
	require.NotContains(t, problems(3), "rebuild", "it is growing")
}

func TestNodeListOffersNoDoingWithoutANodeThatRuns(t *testing.T) {
	state := new(catalog.State)
	state.Nodes = []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}
	waits := []cluster.Wait{{For: 2, Silent: true}}
	seen := survey.New(&state.Map)
	seen.Add(cluster.Report{Node: 1, Waits: waits, Reason: state.DescribeWaits(waits)})
	require.Regexp(t, "do-without n2.*Ask `waybill status` first", listNodes(state, seen)[0].Reason)
	seen.Add(cluster.Report{Node: 2})
	require.Contains(t, listNodes(state, seen)[0].Reason, "others wait for n2")
	require.NotContains(t, listNodes(state, seen)[0].Reason, "do-without")
}

func TestARestoredClusterThatLosesTheTimeIsNotBeingRestored(t *testing.T) {
	for fence, restoring := range map[uint64]bool{0: true, 1e15: false} {
		state := new(catalog.State)
		state.Restore = &cluster.Restore{Fence: fence}
		require.Equal(t, restoring, sumUp(state, survey.New(&state.Map), catalog.Health{}).Restoring)
	}
}
