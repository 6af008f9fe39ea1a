package test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// The catalog is rebuilt on n3 while n1 and n2 are stopped, and those have an edit that n3 has missed.
func TestTwoCatalogsAreJoinedOnlyByTheOperator(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	c.collect(n1, parcel)
	require.NoError(t, n3.Stop())
	begin(t, nil, "config", "set", "copy-rate", "7MB", "--addr", n1.Listen).succeeds()
	c.destroy()
	require.NoError(t, n3.Restart())
	says := func(node *devcluster.Node, words string, args ...string) {
		require.Eventually(t, func() bool { return strings.Contains(c.verb(node, args...), words) }, patience, 100*time.Millisecond, words)
	}
	says(n3, "the catalog is up", "catalog", "rebuild")
	require.NoError(t, n1.Restart())
	require.NoError(t, n2.Restart())

	says(n3, "the map of n1,n2 is from another catalog", "status")
	says(n3, "give --accept-loss", "catalog", "rebuild")
	says(n1, "up on n1,n2", "status")
	says(n1, "7MB", "config", "get", "copy-rate")
	begin(t, nil, "catalog", "rebuild", "--accept-loss", "--addr", n1.Listen).succeeds()
	says(n3, "7MB", "config", "get", "copy-rate")
	says(n3, "healthy", "status")
	require.Equal(t, "4000", c.record(n3, parcel).Counters["cod_cents"])
}

// n3 has missed that n4 and n5 have joined and taken the shard over, and its catalog is to be kept while those are stopped.
func TestAnAcceptedLossCutsOffOnlyTheStoppedNodesThatItNames(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	says := func(node *devcluster.Node, words string, args ...string) {
		require.Eventually(t, func() bool { return strings.Contains(c.verb(node, args...), words) }, patience, 100*time.Millisecond, words)
	}
	require.NoError(t, n3.Stop())
	for range 2 {
		_, err := c.AddNode(t.Context())
		require.NoError(t, err)
	}
	says(n1, "4 ready", "status")
	begin(t, nil, "shard", "move", "0", "--to", "n4,n5,n1", "--addr", n1.Listen).succeeds()
	says(n2, "n5", "node", "list")
	for _, name := range []string{"n1", "n2", "n4", "n5"} {
		require.NoError(t, c.Node(name).Stop())
	}
	require.NoError(t, n3.Restart())
	says(n3, "the catalog is up", "catalog", "rebuild")
	require.NoError(t, n1.Restart())
	require.NoError(t, n2.Restart())

	says(n3, "the map of n1,n2 is from another catalog", "status")
	says(n3, "give --without n4,n5", "catalog", "rebuild", "--accept-loss")
	says(n3, "give --without n5", "catalog", "rebuild", "--accept-loss", "--without", "n4")
	says(n1, "n5", "node", "list")
	require.Eventually(t, func() bool {
		c.verb(n3, "catalog", "rebuild", "--accept-loss", "--without", "n4,n5")
		listed := c.verb(n1, "node", "list")
		return strings.Contains(listed, "n3") && !strings.Contains(listed, "n5")
	}, patience, 100*time.Millisecond)
}
