package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// zoned is a whole cluster with one node in each of the zones that it is given, and with shards of 100 bytes.
type zoned struct {
	state   *catalog.State
	reports []cluster.Report
}

func newZoned(zones string, seats []cluster.NodeID, placements ...[]cluster.NodeID) *zoned {
	z := &zoned{state: &catalog.State{Seats: seats}}
	z.state.Shards, z.state.Replicas = len(placements), 3
	for i, zone := range zones {
		id := cluster.NodeID(i + 1)
		z.state.Nodes = append(z.state.Nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id), Zone: string(zone)})
		z.reports = append(z.reports, cluster.Report{Node: id, Disk: cluster.DiskID(id), Readiness: cluster.Ready, Space: cluster.Space{Free: 1000}})
	}
	for shard, nodes := range placements {
		z.state.Placements = append(z.state.Placements, cluster.Placement{Nodes: nodes})
		owned := cluster.OwnedShard{Shard: uint32(shard), Voters: nodes, Settled: true}
		for _, id := range nodes {
			owned.Disks = append(owned.Disks, cluster.DiskID(id))
			z.reports[id-1].Replicas++
			z.reports[id-1].Space.Stored += 100
		}
		z.reports[nodes[0]-1].Owned = append(z.reports[nodes[0]-1].Owned, owned)
	}
	return z
}

func (z *zoned) survey(down ...cluster.NodeID) *survey.Survey {
	seen := survey.New(&z.state.Map)
	for _, report := range z.reports {
		if !slices.Contains(down, report.Node) {
			seen.Add(report)
		}
	}
	return seen.CountSeats(z.state.Seats)
}

func (z *zoned) mayStop(req StopRequest, down ...cluster.NodeID) string {
	seen := z.survey(down...)
	answer, err := clearance(req, z.state, seen, sumUp(z.state, seen, catalog.Health{Voters: z.state.Seats}))
	switch {
	case err != nil:
		return err.Error()
	case answer.Clear:
		return fmt.Sprint("clear ", answer.Nodes)
	}
	return answer.NotYet
}

func TestNoOneWaitsForAClearanceThatCannotCome(t *testing.T) {
	type ids = []cluster.NodeID
	z := newZoned("abc", ids{1, 2, 3}, ids{1, 2, 3})
	assert.Contains(t, z.mayStop(StopRequest{Nodes: []string{"n1", "n2"}}, 3), "would stop")
	z.state.Retired = true
	assert.Contains(t, z.mayStop(StopRequest{Nodes: []string{"n1"}}), "will not be healthy again")
}

func TestNodesMayStopOnlyIfTheRestAreWholeAndEnough(t *testing.T) {
	type ids = []cluster.NodeID
	sound := func() *zoned { return newZoned("abcabc", ids{1, 2, 3}, ids{1, 2, 3}, ids{4, 5, 6}) }
	zoneA := StopRequest{Zone: "a"}
	assert.Equal(t, "clear [n1 n4]", sound().mayStop(zoneA))
	assert.Equal(t, "clear [n1 n5]", sound().mayStop(StopRequest{Nodes: []string{"n5", "n1", "n5"}}))
	assert.Contains(t, sound().mayStop(StopRequest{Zone: "a", Nodes: []string{"n5"}}), "1 of 2 shards would stop, such as shard 1")
	assert.Contains(t, sound().mayStop(zoneA, 6), "nodes are down")
	assert.Contains(t, sound().mayStop(StopRequest{Zone: "d"}), "no node is in zone")
	assert.Contains(t, sound().mayStop(StopRequest{Nodes: []string{"n7"}}), "no node named")
	assert.Contains(t, sound().mayStop(StopRequest{}), "name a node")

	searching := sound()
	searching.reports[4].Searching = true
	assert.Contains(t, searching.mayStop(zoneA), "searching")
	behind := sound()
	behind.reports[0].Owned[0].Behind = []cluster.DiskID{3}
	assert.Contains(t, behind.mayStop(zoneA), "short of a replica")

	// Status calls each of these healthy.
	moving := sound()
	moving.reports[0].Owned[0].Settled = false
	assert.Contains(t, moving.mayStop(zoneA), "1 of 2 shards are moving")
	assert.Contains(t, newZoned("abcabc", ids{1, 2, 3}, ids{1, 2, 4}).mayStop(zoneA), "shards would stop")
	assert.Contains(t, newZoned("abcabc", ids{1, 2, 4}, ids{1, 2, 3}).mayStop(zoneA), "the catalog would stop")
	assert.Contains(t, newZoned("abcaa", ids{1, 2, 3}, ids{1, 2, 3}).mayStop(zoneA), "under half of the nodes")
}

func TestALostZoneIsGivenUpOnlyIfItsReplicasFitElsewhere(t *testing.T) {
	type ids = []cluster.NodeID
	lose := func(zones string, free uint64, down ...cluster.NodeID) ([]string, error) {
		z := newZoned(zones, ids{1, 2, 3}, slices.Repeat([]ids{{1, 2, 3}, {4, 5, 6}}, 10)...)
		for i := range z.reports {
			z.reports[i].Space.Free = free + 1000 - z.reports[i].Space.Stored
		}
		lost, err := lostIn("c", z.state, z.survey(down...), z.survey(down...))
		return lost.Nodes, err
	}
	lost, err := lose("abcabc", 1000, 3, 6)
	require.NoError(t, err)
	assert.Equal(t, []string{"n3", "n6"}, lost)

	_, err = lose("abcabc", 500, 3, 6)
	assert.ErrorContains(t, err, "room for about 48 of the 60 replicas", "disks that are two thirds full can't take half as much again")
	_, err = lose("abcabcc", 1000, 3, 6)
	assert.ErrorContains(t, err, "room for about 57 of the 60", "a third zone must take a replica of every shard")
	lost, err = lose("abcabccc", 500, 3, 6)
	require.NoError(t, err)
	assert.Equal(t, []string{"n3", "n6"}, lost, "their successors stay")

	_, err = lose("abcabc", 1000)
	assert.ErrorContains(t, err, "every node of zone c answers")
	_, err = lose("abcabc", 1000, 1, 3, 6)
	assert.ErrorContains(t, err, "have no owner")

	late := newZoned("abcabcc", ids{1, 2, 3}, ids{1, 2, 3})
	found, err := lostIn("c", late.state, late.survey(3, 6), late.survey(3, 7))
	require.NoError(t, err)
	assert.Equal(t, []string{"n3"}, found.Nodes, "the others were only late once")
}

func TestNoClearanceWhileFollowersAreCutOffFromEachOther(t *testing.T) {
	type ids = []cluster.NodeID
	z := newZoned("abcabc", ids{1, 2, 3}, ids{1, 2, 3}, ids{4, 5, 6})
	z.reports[1].Unheard, z.reports[2].Unheard = ids{3}, ids{2}
	assert.Equal(t, "some nodes are up, but cut off from each other: n2 and n3", z.mayStop(StopRequest{Zone: "a"}))
	assert.NotContains(t, z.mayStop(StopRequest{Zone: "a"}, 3), "cut off", "a node that is down is no cut")
}

func TestADeadNodeIsNoRoomForALostZone(t *testing.T) {
	type ids = []cluster.NodeID
	z := newZoned("abcabcd", ids{1, 2, 3}, slices.Repeat([]ids{{1, 2, 3}, {4, 5, 6}}, 10)...)
	for i := range z.reports {
		z.reports[i].Space.Free = 500
	}
	_, err := lostIn("c", z.state, z.survey(3, 6, 7), z.survey(3, 6, 7))
	assert.ErrorContains(t, err, "room for about 48 of the 60 replicas")

	z.reports[6].Space = cluster.Space{}
	_, err = lostIn("c", z.state, z.survey(3, 6), z.survey(3, 6))
	assert.ErrorContains(t, err, "n7 has not measured its disk")
}
