package admin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestReplacedNodeDoesNotCountForADrain(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	r := start(t, 4, "--replace-after", "2s")
	r.Node("n4").Kill()
	r.await("n1", func(t *assert.CollectT, _ admin.Status, nodes map[string]admin.Node) {
		require.True(t, nodes["n4"].Empty)
	})
	r.fails("n1", "node drain n3", "would leave 2 nodes")
	r.succeeds("n1", "node remove n4", "removed")
}

func TestRemovedNodeEndsWellAndComesBackEvenOnAnOldDisk(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	r := start(t, 4)
	n4, old := r.Node("n4"), filepath.Join(t.TempDir(), "old")
	require.NoError(t, n4.Stop())
	require.NoError(t, os.CopyFS(old, os.DirFS(n4.Dir)))
	require.NoError(t, n4.Restart())
	r.succeeds("n1", "node remove n4", "removed")
	for range 2 {
		require.Eventually(t, func() bool { return !n4.Running() }, patience, 50*time.Millisecond)
		require.NoError(t, n4.StopRemoved())
		require.NoError(t, n4.Restart())
	}

	n4.Kill()
	require.NoError(t, n4.Wipe())
	require.NoError(t, n4.Restart())
	require.NoError(t, n4.WaitReady(r.ctx))
	n4.Kill()
	require.NoError(t, n4.Wipe())
	require.NoError(t, os.Rename(old, n4.Dir))
	require.NoError(t, n4.Restart())
	r.await("n1", func(t *assert.CollectT, _ admin.Status, nodes map[string]admin.Node) {
		require.EqualValues(t, 5, nodes["n4"].ID)
		require.True(t, nodes["n4"].Ready)
	})
}

func TestHalfTheNodesHaveNewAddressesAfterAStopOfAll(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	r := start(t, 6)
	r.awaitWhole("n1", "n2", "n3", "n4", "n5")
	ports, err := devcluster.ReservePorts(3)
	require.NoError(t, err)
	defer ports.Release()
	for _, node := range r.Nodes() {
		node.Kill()
	}
	for i, node := range r.Nodes() {
		if i >= 3 {
			node.Argv = append(slices.Clone(node.Argv), "--listen", fmt.Sprint("127.0.0.1:", ports.First+10*(i-3)))
		}
		require.NoError(t, node.Restart())
	}
	r.await("n1", func(t *assert.CollectT, s admin.Status, _ map[string]admin.Node) { require.Equal(t, 6, s.NodesReady) })
}

func TestNodesThatAreGoneDoNotBlockAStartOfAll(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	r := start(t, 6)
	r.succeeds("n1", "node drain n4 n5 n6", "drained")
	r.awaitWhole("n1", "n2", "n3")
	for _, node := range r.Nodes() {
		node.Kill()
	}
	for _, node := range r.Nodes()[:3] {
		require.NoError(t, node.Restart())
	}
	r.awaitWhole("n1", "n2", "n3")
}
