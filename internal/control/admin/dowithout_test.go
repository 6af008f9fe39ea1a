package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

func TestNobodyDoesWithoutANodeThatRunsOnALaterMap(t *testing.T) {
	state := &catalog.State{Map: cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}}}
	seen := &survey.Survey{Reports: map[cluster.NodeID]cluster.Report{2: {Node: 2, Revision: 5, Waits: []cluster.Wait{{For: 1}}}}}
	require.NoError(t, checkNoneKnowsMore(state, seen, []string{"n1"}))
	seen.Reports[1] = cluster.Report{Node: 1, Revision: 5}
	require.NoError(t, checkNoneKnowsMore(state, seen, []string{"n1"}))
	seen.Reports[1] = cluster.Report{Node: 1, Revision: 6}
	require.ErrorContains(t, checkNoneKnowsMore(state, seen, []string{"n1"}), "n1 runs, and has a later map than n2")
}
