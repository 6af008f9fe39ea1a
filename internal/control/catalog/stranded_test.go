package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

// strand leaves the disk of a stopped node as a crash just after the new map was saved does.
func (n *testNode) strand(moved ...Founder) (charter string) {
	c, err := New(n.cfg)
	require.NoError(n.t, err)
	require.NoError(n.t, c.recharter(c.State(), moved))
	return c.State().Charter.ID
}

func TestAnyNodeRebuildsAfterARebuildThatWasCutShort(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	awaitRevision(nodes[0].touch(), nodes...)
	stop(nodes...)
	for _, n := range nodes {
		require.NoError(t, n.seat.discard())
	}
	unfinished := nodes[1].strand()
	start(nodes...)
	require.NoError(t, nodes[0].Rebuild(t.Context()))
	require.Contains(t, nodes[0].State().Charter.Earlier, unfinished)
	awaitRevision(nodes[0].touch(), nodes...)
	require.Equal(t, nodes[0].State().Charter.ID, nodes[1].State().Charter.ID)
}

func TestARebuildFollowsTwoThatWereCutShort(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	awaitRevision(nodes[0].touch(), nodes...)
	stop(nodes...)
	for _, n := range nodes {
		require.NoError(t, n.seat.discard())
	}
	nodes[0].strand()
	nodes[1].strand()
	start(nodes...)
	require.NoError(t, nodes[0].Rebuild(t.Context()))
	awaitRevision(nodes[0].touch(), nodes...)
	require.Equal(t, nodes[0].State().Charter.ID, nodes[1].State().Charter.ID)
}

func TestFounderRepeatsAMoveThatWasCutShort(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	awaitRevision(nodes[0].touch(), nodes...)
	stop(nodes...)
	for _, n := range nodes {
		n.cfg.Listen = freeAddr(t)
	}
	refound(nodes...)
	unfinished := nodes[0].strand(nodes[0].cfg.Founders...)
	start(nodes...)
	requireListed(nodes...)
	eventually(t, func(c *assert.CollectT) { require.NoError(c, nodes[2].Check(t.Context())) })
	require.NotEqual(t, unfinished, nodes[0].State().Charter.ID)
}

func TestMoveIsRepeatedOnlyWhileNoFounderHasGoneFurther(t *testing.T) {
	s := newWorld(t, 3).latest["first"]
	s.ID, s.Revision, s.Charter = "cluster", 100, Charter{ID: "new", Revision: 100, Earlier: map[string]uint64{"old": 5}}
	waiting := hello{Name: "n2", Addr: "n2", Cluster: s.ID, Charter: "old", Revision: 5, Displaced: true, Vacated: true}
	roll := []hello{{Name: "n1", Cluster: s.ID, Charter: "new", Revision: 100}, waiting, waiting}
	require.NoError(t, checkUnfinishedMove(s, roll))
	for name, harm := range map[string]func([]hello){
		"the new catalog has worked": func(r []hello) { r[2].Charter, r[2].Revision = "new", 101 },
		"the old one has":            func(r []hello) { r[2].Revision++ },
		"there is a third":           func(r []hello) { r[2].Charter = "third" },
		"nobody waits":               func(r []hello) { r[1].Displaced, r[2].Vacated = false, false },
		"they wait elsewhere":        func(r []hello) { r[1].Addr, r[2].Addr = "lab", "lab" },
	} {
		harmed := slices.Clone(roll)
		harm(harmed)
		require.Error(t, checkUnfinishedMove(s, harmed), name)
	}
}
