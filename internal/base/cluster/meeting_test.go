package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// recovered returns a map of two nodes, each of whose recoveries was answered by the runs 10×id+1 and 10×id+2.
func recovered(ids ...uint64) *Map {
	m := &Map{Nodes: []Node{{ID: 1}, {ID: 2}}}
	for _, id := range ids {
		m.Extend(Recovery{ID: id}, map[NodeID]RunID{1: RunID(10*id + 1), 2: RunID(10*id + 2)})
	}
	return m
}

func TestRowsOfAMeeting(t *testing.T) {
	for name, c := range map[string]struct {
		ours, theirs *Map
		run          RunID
		want         Meeting
	}{
		"never recovered":               {recovered(), recovered(), 5, SameLineage},
		"the same recoveries":           {recovered(7, 8), recovered(7, 8), 5, SameLineage},
		"an old machine":                {recovered(7, 8), recovered(7), 71, Ancestor},
		"a recovery that we answered":   {recovered(7), recovered(7, 8), 81, Heir},
		"one that we did not":           {recovered(7), recovered(7, 8), 71, Rival},
		"another node's answer":         {recovered(), recovered(7), 72, Rival},
		"a rehearsal that followed one": {recovered(), recovered(7, 8), 71, Rival},
		"two sides, each recovered":     {recovered(7, 9), recovered(7, 8), 81, Rival},
	} {
		require.Equal(t, c.want, c.ours.Meet(c.theirs, 1, func(run RunID) bool { return run == c.run }), name)
	}
}

func TestRecoveryNeedsEveryNodesAnswer(t *testing.T) {
	m := recovered()
	require.False(t, m.Extend(Recovery{ID: 7}, map[NodeID]RunID{1: 71}))
	require.Empty(t, m.Recoveries)
}

func TestOnlyListedRunsAreHeardAcrossLineages(t *testing.T) {
	for name, c := range map[string]struct {
		first, second *Map
		run           RunID
		heard         bool
	}{
		"one lineage":                {recovered(7), recovered(7), 5, true},
		"the first recovery spreads": {recovered(7), recovered(), 72, true},
		"a later one spreads":        {recovered(7, 8), recovered(7), 82, true},
		"an old machine":             {recovered(7), recovered(), 5, false},
		"one from two recoveries":    {recovered(7, 8), recovered(), 5, false},
		"a run that answered twice":  {recovered(7), recovered(9), 72, false},
	} {
		require.Equal(t, c.heard, c.first.Hears(c.second.Greet(1), 2, c.run, 3), name)
		require.Equal(t, c.heard, c.second.Hears(c.first.Greet(2), 1, 3, c.run), name)
	}
}
