package admin_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
)

// waybill runs a verb against a node, and returns what it printed.
func (r *rig) waybill(via, command string) (string, error) {
	args := append(strings.Fields(command), "--addr", r.Node(via).URL())
	out, err := exec.CommandContext(r.ctx, binary, args...).CombinedOutput()
	r.t.Logf("$ waybill %s\n%s", command, out)
	return string(out), err
}

func (r *rig) succeeds(via, command, prints string) {
	r.t.Helper()
	out, err := r.waybill(via, command)
	require.NoError(r.t, err)
	require.Regexp(r.t, prints, out)
}

func (r *rig) fails(via, command, prints string) {
	r.t.Helper()
	out, err := r.waybill(via, command)
	require.Error(r.t, err)
	require.Contains(r.t, out, prints)
}

// awaitStatus waits until `waybill status` prints something, and ends with an exit status.
func (r *rig) awaitStatus(via string, exit int, prints string) {
	r.t.Helper()
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		status := exec.CommandContext(r.ctx, binary, "status", "--addr", r.Node(via).URL())
		out, _ := status.CombinedOutput()
		require.Regexp(t, prints, string(out))
		require.Equal(t, exit, status.ProcessState.ExitCode())
	}, patience, 100*time.Millisecond)
}

func TestJoinMoveDrainRemove(t *testing.T) {
	t.Parallel()
	r := start(t, 3)
	r.fails("n1", "node drain n1", "add a node first")
	for range 3 {
		_, err := r.AddNode(r.ctx)
		require.NoError(t, err)
	}
	r.await("n6", func(t *assert.CollectT, s admin.Status, nodes map[string]admin.Node) {
		require.Zero(t, s.ShardsMoving)
		for _, n := range nodes {
			require.Equal(t, 12, n.Replicas, n.Name)
			require.InDelta(t, 4, n.Owned, 1, n.Name)
		}
	})

	r.fails("n1", "shard move 5 --to n1,n2", "has 3 replicas")
	r.fails("n1", "shard move 5 --to n1,n2,n2", "named twice")
	r.fails("n1", "shard move 5 --to n1,n2,n9", `no node named "n9"`)
	r.fails("n1", "shard move 24 --to n1,n2,n3", "from 0 to 23")
	for _, to := range []string{"n1,n2,n3", "n5,n6,n4", "n3,n1,n2"} {
		r.succeeds("n5", "shard move 5 --to "+to, "shard 5 is on "+to)
		shards, err := r.via("n5").Shards(r.ctx)
		require.NoError(t, err)
		require.ElementsMatch(t, strings.Split(to, ","), shards[5].Replicas)
	}
	r.succeeds("n2", "shard list", `(?m)^5 +n3 .*placed by hand`)

	r.succeeds("n1", "node drain n1", "n1: drained")
	r.succeeds("n1", "node list", `(?m)^n1 .* drained +0 +0 `)
	r.fails("n1", "shard move 5 --to n1,n2,n3", "n1 is draining")
	r.succeeds("n4", "node remove n1 n2", "removed")
	r.awaitWhole("n3", "n4", "n5")
	r.awaitStatus("n3", 0, "nodes +4: ")
	r.succeeds("n3", "node list --json", `"name": "n6"`)
	require.Eventually(t, func() bool { return !r.Node("n1").Running() }, patience, 50*time.Millisecond)
}

func TestDeadBalancerIsReplaced(t *testing.T) {
	t.Parallel()
	r := start(t, 4, "--replace-after", "2s")
	var victim string
	r.await("n4", func(t *assert.CollectT, s admin.Status, _ map[string]admin.Node) {
		require.Len(t, s.Catalog.Voters, 3)
		require.NotEmpty(t, s.Catalog.Balancer)
		victim = s.Catalog.Balancer
	})
	r.Node(victim).Kill()
	rest := slices.DeleteFunc([]string{"n1", "n2", "n3", "n4"}, func(name string) bool { return name == victim })
	r.awaitWhole(rest...)
	r.succeeds("n4", "node remove "+victim, "removed")

	// Its old directory has no place any more, but an empty one joins afresh.
	node := r.Node(victim)
	require.NoError(t, node.Restart())
	require.Eventually(t, func() bool { return !node.Running() }, patience, 50*time.Millisecond)
	require.NoError(t, node.Wipe())
	require.NoError(t, node.Restart())
	r.await("n4", func(t *assert.CollectT, _ admin.Status, nodes map[string]admin.Node) {
		require.EqualValues(t, 5, nodes[victim].ID)
		require.Positive(t, nodes[victim].Replicas)
	})
}

func TestEachCatalogMemberIsWipedInTurn(t *testing.T) {
	t.Parallel()
	r := start(t, 3)
	r.awaitWhole("n1", "n2", "n3")
	for _, node := range r.Nodes() {
		node.Kill()
		require.NoError(t, node.Wipe())
		require.NoError(t, node.Restart())
		require.NoError(t, node.WaitReady(r.ctx))
	}
	r.awaitWhole("n1", "n2", "n3")
	r.succeeds("n1", "shard move 0 --to n2,n3,n1", "shard 0 is on")
}

func TestFailoverAndRestartWithTheCatalogDown(t *testing.T) {
	t.Parallel()
	r := start(t, 4)
	r.awaitWhole("n1", "n2", "n3")
	r.succeeds("n4", "catalog suspend 1h", "starts again")
	r.Node("n2").Kill()
	r.await("n4", func(t *assert.CollectT, s admin.Status, nodes map[string]admin.Node) {
		require.False(t, s.Catalog.Up)
		require.False(t, nodes["n2"].Up)
		require.Equal(t, s.Shards, s.ShardsOwned)
	})
	require.NoError(t, r.Node("n2").Restart())
	require.NoError(t, r.Node("n2").WaitReady(r.ctx))
	r.awaitStatus("n2", 2, "(?s)catalog +DOWN.*DEGRADED: the catalog is down")
	r.succeeds("n4", "catalog suspend 0s", "starts again")
	r.awaitWhole("n1", "n2", "n3")
}
