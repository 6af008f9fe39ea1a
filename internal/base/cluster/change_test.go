package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func sixNodes() *Map {
	m := &Map{Settings: DefaultSettings()}
	for i, zone := range "abcabd" {
		m.Nodes = append(m.Nodes, Node{ID: NodeID(i + 1), Zone: string(zone), Draining: zone == 'd'})
	}
	return m
}

func TestASettingReadsBackAsItCanBeSet(t *testing.T) {
	for _, c := range [][3]string{
		{"owner-zones", "b, a,b", "a,b"}, {"owner-zones", "all", "all"}, {"replicas", "5", "5"},
		{"keep-outcomes", "12030m", "200h30m"}, {"keep-log", "72h0m0s", "72h"}, {"erase-within", "253h1s", "253h0m1s"},
		{"copy-rate", "100MB/s", "100MB"}, {"copy-rate", "1GiB", "1GiB"}, {"copy-rate", "1234567", "1234567B"}, {"copy-rate", "unlimited", "unlimited"},
	} {
		m := sixNodes()
		require.NoError(t, m.Configure(c[0], c[1], false))
		set := m.Settings
		option, _ := OptionNamed(c[0])
		require.Equal(t, c[2], option.Get(&set))
		require.NoError(t, m.Configure(c[0], c[2], false))
		require.Equal(t, set, m.Settings)
	}
}

func TestABadSettingChangesNothing(t *testing.T) {
	for _, c := range [][3]string{
		{"colour", "red", "There are owner-zones"}, {"window", "1h", "can't change"},
		{"owner-zones", "a,x", `zone "x"`}, {"owner-zones", "d", `zone "d"`}, {"owner-zones", "a,", "commas"}, {"owner-zones", "", "commas"},
		{"replicas", "6", "add nodes"}, {"replicas", "0", "from 1"}, {"replicas", "2", "--keep-less"}, {"replicas", "4", "--keep-less"},
		{"keep-outcomes", "3d", "such as 72h"}, {"keep-outcomes", "-1h", "such as 72h"}, {"keep-outcomes", "72h", "--keep-less"},
		{"keep-log", "47h", "--keep-less"}, {"copy-rate", "100", "such as 100MB"},
		{"erase-within", "252h", "can't be less than 252h2m"}, {"erase-within", "0s", "more than"},
	} {
		m := sixNodes()
		require.ErrorContains(t, m.Configure(c[0], c[1], false), c[2])
		require.Equal(t, sixNodes(), m)
		require.Equal(t, c[2] == "--keep-less", m.Configure(c[0], c[1], true) == nil, c)
	}
}

func TestErasureFollowsWhatIsKeptUnlessItWasChosen(t *testing.T) {
	m := sixNodes()
	require.NoError(t, m.Configure("keep-log", "1000h", false))
	require.Equal(t, 1500*time.Hour+2*time.Minute, m.EraseWithin())
	require.NoError(t, m.Configure("erase-within", "1501h", false))
	require.ErrorContains(t, m.Configure("keep-outcomes", "1001h", false), "erase-within (1501h)")
}

func TestToKeepForCenturiesOverflowsNothing(t *testing.T) {
	for _, name := range []string{"keep-outcomes", "keep-log"} {
		m := sixNodes()
		require.NoError(t, m.Configure(name, "2500000h", false))
		require.ErrorContains(t, m.Configure("erase-within", "1s", false), "can't be less")
		records, outcomes := m.PurgeTimes()
		require.Greater(t, min(records, outcomes), defaultErasure)
	}
}

func TestMoreReplicasAskMoreOnlyOfLaterGenerations(t *testing.T) {
	m := sixNodes()
	m.Generations = []uint64{1, 2}
	require.NoError(t, m.Configure("replicas", "4", true))
	require.NoError(t, m.Configure("replicas", "5", false))
	require.Equal(t, []int{3, 3, 5}, []int{m.ReplicasToOpen(1), m.ReplicasToOpen(2), m.ReplicasToOpen(3)})
}

func TestShardsThatNeedOneZoneAreNamedIfTheyCouldDoBetter(t *testing.T) {
	m := sixNodes()
	m.Placements = []Placement{{Nodes: []NodeID{1, 2, 3}}, {Nodes: []NodeID{1, 2, 4}}, {Nodes: []NodeID{5, 3, 2}}}
	require.Equal(t, map[string][]int{"a": {1}, "b": {2}}, m.ShardsOnOneZone())
	m.Nodes[2].Zone = "a"
	require.Empty(t, m.ShardsOnOneZone())
}
