package core

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestCompressedEntriesCountInFullUntilTheyAreSynced(t *testing.T) {
	const writes, size = 20, 8 << 10
	nodes := newTrio(t, benchLanes)
	n := nodes.nodes[0]
	nodes.diskShort, n.stalled = true, true
	for range writes {
		request := nodes.write()
		request.GetWrite().Ops = []*api.Op{{Op: &api.Op_Append{Append: &api.Append{Field: "history", Event: strings.Repeat("e", size)}}}}
		nodes.submit(request)
	}
	for range 20 {
		nodes.round(0)
	}
	require.Equal(t, writes, nodes.applied)
	require.Less(t, int(n.core.log.End()-n.core.syncs.synced), writes*size/4)
	require.Greater(t, int(n.core.unsynced()), writes*size)

	n.stalled = false
	nodes.round(0)
	nodes.round(0)
	require.Less(t, int(n.core.unsynced()), size)
}
