package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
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
