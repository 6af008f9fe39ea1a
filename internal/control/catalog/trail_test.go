package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// editedElsewhere returns what some edits that the catalog never saw make of a state.
func editedElsewhere(s *State, edits int) *State {
	for range edits {
		next := s.draft()
		next.LastCut += 1000
		next.succeed(s)
		s = next.seal()
	}
	return s
}

func TestMapThatLacksAnEditIsNotTakenWhileTheCatalogIsDown(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	n := nodes[0]
	stray := editedElsewhere(n.State(), trailLength)
	n.touch()
	nodes[1].stop()
	nodes[2].stop()
	require.ErrorContains(t, n.consider(t.Context(), stray), "lacks an edit")
	require.Less(t, n.State().Revision, stray.Revision)

	later := editedElsewhere(n.State(), trailLength)
	require.NoError(t, n.consider(t.Context(), later))
	require.Equal(t, later.Revision, n.State().Revision)
}

func TestCatalogIsNotRebuiltFromAMapThatMayLackAnEdit(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	for _, n := range nodes {
		n.voterID()
	}
	n := nodes[0]
	before := n.State()
	awaitRevision(n.touch(), nodes...)
	client, err := n.net.dialEtcd(n.cfg.Listen)
	require.NoError(t, err)
	defer client.Close()
	own := &conn{Client: client}
	for _, edits := range []int{10, 2 * trailLength} {
		stray := editedElsewhere(before, edits)
		for _, n := range nodes {
			require.NoError(t, n.adopt(stray))
		}
		var behind behindError
		keepsItsState := func(c *assert.CollectT) { require.ErrorAs(c, own.read(t.Context(), stray), &behind) }
		eventually(t, keepsItsState)
		require.NoError(t, n.mendForgotten(t.Context(), own, stray, behind))
		require.Error(t, n.mendForgotten(t.Context(), own, stray, heirError{n.cfg.Name, behind.stamp}))
		eventually(t, keepsItsState)
	}
}
