package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

func TestOneZoneThatSearchesIsNotExcused(t *testing.T) {
	seen := survey.New(&cluster.Map{Nodes: make([]cluster.Node, 3)})
	seen.Add(cluster.Report{Node: 1, Searching: true})
	require.False(t, mostAreSearching(seen), "the others are out of reach")
	seen.Add(cluster.Report{Node: 2})
	require.False(t, mostAreSearching(seen))
	seen.Add(cluster.Report{Node: 3, Searching: true})
	require.True(t, mostAreSearching(seen))
}

func TestNodeThatSearchesIsNeverReady(t *testing.T) {
	c, err := catalog.New(catalog.Config{Dir: t.TempDir(), Name: "n1", Listen: "127.0.0.1:7400", Join: "127.0.0.1:7410"})
	require.NoError(t, err)
	n := &Node{catalog: c}
	n.clocks.start(rawClock)
	n.roundMono.Store(int64(time.Hour))
	n.status.Store(&status{ready: errChecking})
	require.Equal(t, errChecking, n.Ready())
	n.searchExcused.Store(true)
	require.Equal(t, errMostSearch, n.Ready())
}
