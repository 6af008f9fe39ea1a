package catalog

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// editedElsewhere returns what some edits that the catalog never saw make of a state.
func editedElsewhere(s *State, edits int) *State {
	var elsewhere author
	for range edits {
		next := s.draft()
		next.LastCut += 1000
		elsewhere.succeed(next, s)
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
		eventually(t, keepsItsState)
	}
}

func TestMapFarAheadThatLacksAnEditIsNeitherTakenNorRebuiltFrom(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	n, other := nodes[0], nodes[1]
	stray := editedElsewhere(n.State(), 100)
	n.touch()
	other.stop()
	nodes[2].stop()
	require.NoError(t, sealed.Write(other.statePath(), stray.encoded))
	other.cfg.Trusted = make(chan struct{}) // Its member stays down, and so does the catalog.
	start(other)

	assert.ErrorContains(t, n.consider(t.Context(), stray), "lacks an edit")
	assert.ErrorContains(t, n.Rebuild(t.Context()), other.cfg.Listen+" has a map with edits that this one lacks")
	assert.ErrorContains(t, other.Rebuild(t.Context()), n.cfg.Listen+" has a map with edits that this one lacks")
	other.stop()
	require.NoError(t, n.Rebuild(t.Context()))
	require.Zero(t, n.State().LastCut)
}

func TestTrailTellsDescentExactly(t *testing.T) {
	t.Parallel()
	var authors [3]author
	random := rand.New(rand.NewPCG(1, 1))
	states, parent := []*State{new(State).seal()}, map[*State]*State{}
	for range 2 * trailLength {
		// One draft in ten is made from an earlier state, as after a conflict or a forgotten edit.
		from := states[max(0, len(states)-1-random.IntN(10)/9*(1+random.IntN(3)))]
		next := from.draft()
		authors[random.IntN(len(authors))].succeed(next, from)
		states, parent[next] = append(states, next), from
	}
	for _, s := range states {
		descends := map[*State]bool{}
		for from := s; from != nil; from = parent[from] {
			descends[from] = true
		}
		for _, other := range states {
			require.Equal(t, descends[other], s.continues(other.stamp()))
		}
	}
}

func TestTrailOfDigestsIsStillRead(t *testing.T) {
	t.Parallel()
	var s State
	require.NoError(t, json.Unmarshal([]byte(`{"revision": 9, "trail": [70, 80]}`), &s))
	require.Equal(t, []Stamp{{7, 70}, {8, 80}}, s.Trail)
}

// ofFormat5 returns a later state, which has neither a series nor a trail.
func ofFormat5(s *State, edits uint64) *State {
	next := s.draft()
	next.Revision += edits
	return next.seal()
}

func TestMapsWithoutASeriesBlockNoRebuild(t *testing.T) {
	t.Parallel()
	// Each gives the map of the node that rebuilds, and that of another node.
	for name, maps := range map[string]func(old *State) [2]*State{
		"both are of format 7": func(old *State) [2]*State {
			s := ofFormat5(old, 1)
			s.Trail = []Stamp{old.stamp()}
			return [2]*State{s.seal(), s}
		},
		"the other has the charter's first": func(old *State) [2]*State {
			old.Charter.Revision = old.Revision
			return [2]*State{editedElsewhere(old.seal(), 3), old}
		},
		"the other missed edits before the upgrade": func(old *State) [2]*State {
			return [2]*State{editedElsewhere(ofFormat5(old, 3), 3), old}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := found(t, 3)
			stop(nodes...)
			states := maps(ofFormat5(nodes[0].State(), 10))
			for _, n := range nodes[:2] {
				require.NoError(t, sealed.Write(n.statePath(), states[1].encoded))
				n.cfg.Trusted = make(chan struct{})
			}
			start(nodes[:2]...)
			require.NoError(t, nodes[0].checkEarlierMaps(t.Context(), states[0]))
			require.NoError(t, nodes[0].consider(t.Context(), states[0]))
			require.NoError(t, nodes[0].Rebuild(t.Context()))
		})
	}
}

func TestEditSinceTheUpgradeIsMissedByATrailThatBeginsLater(t *testing.T) {
	t.Parallel()
	old := new(State).seal()
	ours, stray := editedElsewhere(old, 1), editedElsewhere(ofFormat5(old, 10), 1)
	require.True(t, stray.mayLack(ours.stamp(), false))
}
