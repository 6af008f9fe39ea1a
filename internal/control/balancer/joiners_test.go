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
