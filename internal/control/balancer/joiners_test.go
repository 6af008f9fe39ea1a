package balancer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestANodeIsJoiningUntilItVotesOrIsGivenNothing(t *testing.T) {
	w := newWorld(3)
	w.Nodes = append(w.Nodes, cluster.Node{ID: 4, Zone: "0", Joining: true}, cluster.Node{ID: 5, Zone: "1", Joining: true})
	w.dead = []cluster.NodeID{5}
	require.Empty(t, joined(w.survey(), false))
	require.Equal(t, []cluster.NodeID{4}, joined(w.survey(), true))

	copying := w.survey()
	w.Place(0, []cluster.NodeID{4, 2, 3})
	require.Empty(t, joined(copying, true))

	w.run(time.Second)
	require.False(t, w.Nodes[3].Joining)
	require.True(t, w.Nodes[4].Joining)
}

// A node of format 9 would drop the mark when it next edited the map.
func TestNoJoinerIsMarkedAsAdmittedInFormat9(t *testing.T) {
	w := newWorld(3)
	w.Formats = cluster.Formats{Required: cluster.Format10, InUse: cluster.Format9}
	w.Nodes = append(w.Nodes, cluster.Node{ID: 4, Zone: "0", Joining: true})
	var d decision
	d.admitted, d.joined = endJoins(w.survey(), []cluster.NodeID{4})
	d.apply(w.State)
	require.False(t, w.Nodes[3].Joining || w.Nodes[3].Admitted)
}

func TestAJoinEndsOnlyOnceHalfOfTheOthersKnowThatItIsAboutTo(t *testing.T) {
	w := newWorld(3)
	w.Formats.InUse, w.Revision = cluster.Format10, 7
	w.Nodes = append(w.Nodes, cluster.Node{ID: 4, Zone: "0", Joining: true})
	due := []cluster.NodeID{4}
	step := func(revisions ...uint64) {
		seen := w.survey()
		for i, revision := range revisions {
			report := seen.Reports[cluster.NodeID(i+1)]
			report.Revision = revision
			seen.Reports[cluster.NodeID(i+1)] = report
		}
		var d decision
		d.admitted, d.joined = endJoins(seen, due)
		d.apply(w.State)
		w.Revision++
	}
	step(7, 7, 7, 7)
	require.True(t, w.Nodes[3].Joining && w.Nodes[3].Admitted)
	step(8, 7, 7, 8)
	require.True(t, w.Nodes[3].Joining && w.Nodes[3].Admitted)
	step(9, 9, 7, 8)
	require.False(t, w.Nodes[3].Joining || w.Nodes[3].Admitted)
}
