package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASureStrangerIsUnrelated(t *testing.T) {
	name := func(id string, recovery uint64) LineageName { return LineageName{digestOf(id), recovery} }
	original, restored := &Map{ID: "a"}, &Map{ID: "b", Restore: &Restore{Source: "a", Fence: 9, First: 1}}
	restoredTwice := &Map{ID: "c", Restore: &Restore{Source: "b", Fence: 9, First: 2}}

	require.False(t, original.IsUnrelatedTo(LineageName{}))
	require.False(t, original.IsUnrelatedTo(name("a", 7)))
	require.True(t, original.IsUnrelatedTo(name("x", 0)))
	require.True(t, original.IsUnrelatedTo(name("x", 7)))
	require.False(t, restored.IsUnrelatedTo(name("a", 0)))
	require.True(t, restored.IsUnrelatedTo(name("x", 0)))
	require.False(t, restored.IsUnrelatedTo(name("x", 7)), "it may be an earlier restore of the same backup")
	require.False(t, restoredTwice.IsUnrelatedTo(name("a", 0)), "a map of format 8 does not list its source's source")

	rehearsal := &Map{ID: "r", Restore: restored.Restore, Predecessors: Predecessors{Clusters: []string{"a", "r"}}}
	require.True(t, rehearsal.IsUnrelatedTo(name("a", 0)))
	require.True(t, rehearsal.IsUnrelatedTo(name("a", 7)))
	require.False(t, rehearsal.IsUnrelatedTo(name("r", 7)))
	restoredRehearsal := &Map{ID: "d", Restore: restoredTwice.Restore, Predecessors: rehearsal.Predecessors}
	require.False(t, restoredRehearsal.IsUnrelatedTo(name("a", 0)))
}

func TestOnlyALaterRestoreTakesAClientByItsSource(t *testing.T) {
	restored := func(id string, fence uint64, replaced ...string) *Map {
		return &Map{ID: id, Restore: &Restore{Source: replaced[0], Fence: fence}, Predecessors: Predecessors{Clusters: replaced}}
	}
	source := restored("b", 20, "a-1").Source()
	require.True(t, restored("c", 30, "a-1").IsRestoredAfter(source))
	require.False(t, restored("c", 10, "a-1").IsRestoredAfter(source), "an earlier restore")
	require.False(t, restored("c", 30, "a-1", "c").IsRestoredAfter(source), "a rehearsal")
	require.False(t, restored("c", 30, "x").IsRestoredAfter(source), "a stranger's restore")
	require.False(t, (&Map{ID: "a-1"}).IsRestoredAfter(source), "the source itself")
	for _, malformed := range []string{"", "5", "a", "a-"} {
		require.False(t, restored("c", 30, "a").IsRestoredAfter(malformed))
	}
}

func TestAnEarlierRestoreKnowsALaterOneByItsSource(t *testing.T) {
	earlier := &Map{ID: "b", Restore: &Restore{Source: "a-1", Fence: 20}, Predecessors: Predecessors{Clusters: []string{"a-1"}}}
	require.True(t, earlier.IsRestoredBefore("a-1-30", 40))
	require.True(t, earlier.IsRestoredBefore("a-1-30", 0), "the time is unknown")
	require.False(t, earlier.IsRestoredBefore("a-1-30", 25), "the other was made on fast clocks")
	require.False(t, (&Map{ID: "a-1"}).IsRestoredBefore("a-1-30", 40), "the source itself")
	for _, other := range []string{earlier.Source(), "a-1-10", "", "30", "a-"} {
		require.False(t, earlier.IsRestoredBefore(other, 40), other)
	}
}

func TestASourceKeepsItsIDAndGetsThePresentTime(t *testing.T) {
	require.Equal(t, "b-30", RenewedSource("", "b-30"))
	require.Equal(t, "a-1-30", RenewedSource("a-1-20", "b-30"))
	require.Equal(t, "a-10", RenewedSource("a-20", "a-10"), "a restore has set the time back")
	require.Empty(t, RenewedSource("a-30", "b-30"))
	require.Empty(t, RenewedSource("a-20", ""))
}
