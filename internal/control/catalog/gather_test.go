package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The rebuilt map has every edit, its catalog works, and the other is down. It could still be a copy's.
func TestNodeThatMissedARebuildWaitsForTheCommand(t *testing.T) {
	t.Parallel()
	n1 := found(t, 1)[0]
	n2 := join(n1, "n2")
	awaitRevision(n2.touch(), n1)
	stop(n1, n2)
	n1.strand()
	start(n1)
	require.NoError(t, n1.Rebuild(t.Context()))
	n1.touch()
	n1.stop() // That ends its announcement.
	start(n1, n2)
	n1.touch()

	eventually(t, func(c *assert.CollectT) {
		require.ErrorContains(c, n2.consider(t.Context(), n1.State()), "no operator has told it")
		others, _ := n1.OnOtherCatalogs(t.Context(), n1.State().Nodes)
		require.Equal(c, "n2", NamesOf(others))
	})
	eventually(t, func(c *assert.CollectT) {
		err := n1.gather(t.Context(), false)
		require.Equal(c, n1.State().Charter.ID, n2.State().Charter.ID, err)
	})
	requireListed(n1, n2)
}

func TestNoAcceptedLossUndoesARetirementOrAnUpgrade(t *testing.T) {
	ours := newWorld(t, 3).latest["first"]
	retired, upgraded := ours.draft(), ours.draft()
	retired.Retired = true
	upgraded.Formats.Required++
	for _, rival := range []*State{retired, upgraded} {
		require.ErrorContains(t, ours.draft().supersede([]*State{rival}), "can't be undone")
	}
}

func TestEditIsNotConfirmedOnceItsCatalogWasLeft(t *testing.T) {
	c := recoveredAlone(t)
	kept, lost := c.State().draft(), c.State().draft()
	lost.Revision++
	moved := c.State().draft()
	moved.Revision += revisionLeap
	moved.Charter = Charter{ID: "rebuilt", Revision: moved.Revision, Earlier: map[string]uint64{kept.Charter.ID: kept.Revision}}
	c.state.Store(moved.seal())
	require.NoError(t, c.confirm(kept))
	require.ErrorIs(t, c.confirm(lost), ErrDown)
}

// n3 may hold the only replicas of some shards, and the nodes that follow n2 would no longer talk to it.
func TestNoAcceptedLossCutsOffARunningNode(t *testing.T) {
	t.Parallel()
	n1 := found(t, 1)[0]
	n2 := join(n1, "n2")
	awaitRevision(n2.touch(), n1)
	n2.stop()
	n3 := join(n1, "n3")
	awaitRevision(n3.touch(), n1)
	stop(n1, n3)
	start(n2)
	require.NoError(t, n2.Rebuild(t.Context()))
	start(n1, n3)
	n2.touch()

	for _, acceptLoss := range []bool{false, true} {
		eventually(t, func(c *assert.CollectT) {
			require.ErrorContains(c, n2.gather(t.Context(), acceptLoss), "its map lacks n3")
		})
	}
	requireListed(n1, n3)
	require.ErrorContains(t, n2.gather(t.Context(), true, "n3"), "its map lacks n3", "it runs")
	n3.stop()
	for _, without := range [][]string{nil, {"n1"}} {
		eventually(t, func(c *assert.CollectT) {
			require.ErrorContains(c, n2.gather(t.Context(), true, without...), "give --without n3")
		})
	}
	require.NotEqual(t, n2.State().Charter.ID, n1.State().Charter.ID)
	n2.gatherWithout([]string{"n3"}, n1)
}

// The node moves while the catalog that it has left makes the edit.
func TestEditFailsIfItsNodeHasMovedMeanwhile(t *testing.T) {
	t.Parallel()
	n, c := found(t, 1)[0], recoveredAlone(t)
	n.touch()
	known := n.State()
	moved := known.draft()
	moved.Revision += revisionLeap
	moved.Charter = Charter{ID: "rebuilt", Revision: moved.Revision, Earlier: map[string]uint64{known.Charter.ID: known.Revision}}
	c.state.Store(moved.seal())
	eventually(t, func(collect *assert.CollectT) {
		_, err := c.edit(t.Context(), known, nil, func(*State) error { return nil })
		require.ErrorContains(collect, err, "has moved to another one")
	})
}

func TestNodesThatDoNotAnswerAreNamed(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	n1 := nodes[0]
	stop(nodes[2])
	_, silent := n1.OnOtherCatalogs(t.Context(), n1.State().Nodes)
	require.Equal(t, "n3", NamesOf(silent))
	require.Equal(t, "n3", NamesOf(n1.tell(t.Context(), silent)))
	require.ErrorContains(t, n1.gather(t.Context(), false), "n3 did not answer")
}
