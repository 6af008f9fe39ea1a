package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// fleet returns a map of format 9 in which node N was founded on disk N, and the reports of all its nodes.
func fleet(nodes int) (*Map, map[NodeID]Report) {
	m, reports := &Map{Revision: 1, Formats: Formats{Required: Format9, InUse: Format9}}, map[NodeID]Report{}
	for id := NodeID(1); int(id) <= nodes; id++ {
		m.Nodes = append(m.Nodes, Node{ID: id, Zone: fmt.Sprint(min(id/100, 2)), FoundingDisk: DiskID(id)})
		reports[id] = Report{Disk: DiskID(id), Revision: 1}
	}
	m.FoundKeepers()
	return m, reports
}

// editKeepers makes the balancer's edit, if it has one. No node has saved that yet.
func editKeepers(m *Map, reports map[NodeID]Report) bool {
	next, changed := m.NextKeepers(reports, func(shard int) ([]NodeID, bool) { return m.Placements[shard].Nodes, true })
	if changed {
		m.Revision, m.Keepers = m.Revision+1, next
	}
	return changed
}

func save(m *Map, reports map[NodeID]Report, nodes ...NodeID) {
	for _, id := range nodes {
		reports[id] = Report{Disk: reports[id].Disk, Revision: m.Revision}
	}
}

func TestOnlyFormat9AndFiveNodesHaveKeepers(t *testing.T) {
	m, reports := fleet(4)
	require.Zero(t, m.Keepers)
	require.False(t, editKeepers(m, reports))

	m, reports = fleet(5)
	m.Keepers, m.Formats.InUse = Keepers{}, BaseFormat
	m.FoundKeepers()
	require.Zero(t, m.Keepers)
	require.False(t, editKeepers(m, reports))
}

func TestKeepersOfALargeClusterAreSpreadOverItsZones(t *testing.T) {
	m, _ := fleet(400)
	inZone := map[string]int{}
	for _, k := range m.Keepers.List {
		inZone[m.Nodes[k.Node-1].Zone]++
	}
	require.Equal(t, map[string]int{"0": 43, "1": 42, "2": 42}, inZone)
}

func TestKeepersChangeOnlyOnceEveryNodeKnows(t *testing.T) {
	m, reports := fleet(6)
	m.Nodes[5].Draining = true
	require.True(t, editKeepers(m, reports))
	require.False(t, m.Keepers.InForce())

	save(m, reports, 1, 2, 3, 4, 5)
	require.False(t, editKeepers(m, reports), "the node that leaves may still vote in a shard")
	save(m, reports, 6)
	require.True(t, editKeepers(m, reports))
	require.True(t, m.Keepers.InForce())
	require.Len(t, m.Keepers.List, 5)
	require.False(t, editKeepers(m, reports))
}

func TestJoinersBecomeKeepersOnlyIfTheOthersCanDoWithoutThem(t *testing.T) {
	for _, c := range []struct{ established, joining, keepers int }{
		{3, 2, 0}, {3, 4, 0}, {4, 1, 5}, {4, 2, 6}, {4, 3, 0}, {5, 3, 8}, {5, 4, 5},
	} {
		m, reports := fleet(c.established + c.joining)
		m.Keepers = Keepers{}
		for i := c.established; i < len(m.Nodes); i++ {
			m.Nodes[i].Joining = true
		}
		for range 2 {
			editKeepers(m, reports)
			for _, n := range m.Nodes {
				save(m, reports, n.ID)
			}
		}
		require.Len(t, m.Keepers.List, c.keepers, "%+v", c)
		for i, keeper := range m.Keepers.List {
			require.Equal(t, m.Nodes[i].ID, keeper.Node, "%+v", c)
		}
	}
}

func TestAJoinerThatIsAKeeperStaysOne(t *testing.T) {
	m, reports := fleet(7)
	for i := 3; i < 7; i++ {
		m.Nodes[i].Joining = true
	}
	require.False(t, editKeepers(m, reports))
}

func TestSilentNodeUndoesAChangeOfKeepers(t *testing.T) {
	m, reports := fleet(6)
	before := m.Keepers.List
	reports[1] = Report{Disk: 100, Revision: 1}
	require.True(t, editKeepers(m, reports))
	delete(reports, 2) // Two keepers now can't learn of the change, and a disk that is put back would be the third.
	require.True(t, editKeepers(m, reports))
	require.Equal(t, Keepers{Revision: 3, List: before}, m.Keepers)
	require.False(t, editKeepers(m, reports))

	m.Nodes[1].Gone = true
	require.True(t, editKeepers(m, reports))
}

func TestKeepersChangeBesideSilentNodesOnlyIfEachShardKnows(t *testing.T) {
	m, reports := fleet(9)
	delete(reports, 1)
	delete(reports, 2)
	m.Nodes, reports[10] = append(m.Nodes, Node{ID: 10}), Report{Disk: 10}
	require.False(t, editKeepers(m, reports), "a joiner can wait")

	m.Nodes[8].Draining, m.Placements = true, []Placement{{Nodes: []NodeID{1, 2, 3}}}
	require.False(t, editKeepers(m, reports))
	m.Placements[0].Nodes[1] = 4
	require.True(t, editKeepers(m, reports))
	save(m, reports, 3, 4, 5, 6, 7, 8, 9, 10)
	require.True(t, editKeepers(m, reports))
	require.Equal(t, KeeperList{{1, 1}, {2, 2}, {3, 3}, {4, 4}, {5, 5}, {6, 6}, {7, 7}, {8, 8}, {10, 10}}, m.Keepers.List)
}

func TestLostKeepersAreNotReplacedUnasked(t *testing.T) {
	m, reports := fleet(5)
	reports[1], reports[2] = Report{Disk: 101}, Report{Disk: 102}
	delete(reports, 3)
	require.False(t, m.KeepersAreLost(reports), "a silent keeper may return")
	reports[3] = Report{Disk: 103}
	require.True(t, m.KeepersAreLost(reports))
	require.False(t, editKeepers(m, reports))
}
