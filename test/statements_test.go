package test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func (c cluster) statusAt(node *devcluster.Node) (status admin.Status) {
	getJSON(node.URL()+admin.Prefix+"status", &status) // No answer leaves it empty.
	return status
}

// awaitKeepers returns once that many keepers are in force, and all are up.
func (c cluster) awaitKeepers(node *devcluster.Node, count int) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		return c.statusAt(node).Keepers == admin.KeepersStatus{Count: count, Up: count}
	}, patience, 100*time.Millisecond)
}

// awaitStatements returns once every keeper holds the positions of all the replicas that shared a shard with a dead node.
func (c cluster) awaitStatements(dead *devcluster.Node, shards int) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		var replicas, positions float64
		for _, node := range c.Nodes() {
			if node != dead {
				_, values := scrape(c.t, http.DefaultClient, node, "")
				replicas, positions = replicas+values["waybill_replicas"], positions+values["waybill_statement_positions"]
			}
		}
		// Each of the dead node's replicas had two fellows. All nodes but that fellow and the dead one keep its position.
		lost := float64(3*shards) - replicas
		return positions == lost*2*float64(len(c.Nodes())-2)
	}, patience, 100*time.Millisecond)
}

// Three of the five nodes share a zone, so the catalog has only three seats.
func TestShardsServeWhenAMachineRebootsBesideADeadOne(t *testing.T) {
	effort.SkipUnlessThorough(t)
	crowd := func(i int, spec *devcluster.Spec) { spec.Zone = []string{"a", "b", "c", "a", "a"}[i] }
	c, memory := startWithMemory(t, devcluster.Config{Nodes: 5, Shards: 16, Customize: crowd})
	c.awaitKeepers(c.Node("n1"), 5)
	seats := c.statusAt(c.Node("n1")).Catalog.Seats
	require.Len(t, seats, 3)
	dead, rebooted, witness := c.Node(seats[0]), c.Node(seats[1]), c.Node(seats[2])
	w, original := c.collect(rebooted, parcel)

	dead.Kill()
	c.awaitStatements(dead, 16)
	rebooted.Kill()
	require.NoError(t, os.RemoveAll(memory(rebooted)))
	require.NoError(t, rebooted.Restart())
	require.Eventually(t, func() bool {
		status := c.statusAt(witness)
		return status.ShardsOwned == status.Shards && status.NodesUp == 4 && strings.Contains(status.Waits, "a member of the catalog waits for "+dead.Name)
	}, patience, 100*time.Millisecond)
	c.requireOriginal(rebooted, w, original)

	// The catalog's member still needs the dead node's mark, also after a restart.
	rebooted.Kill()
	require.NoError(t, rebooted.Restart())
	require.Eventually(t, func() bool {
		return strings.Contains(c.verb(witness, "node", "do-without", dead.Name), rebooted.Name+" waits for "+dead.Name)
	}, patience, 100*time.Millisecond)
	require.False(t, c.statusAt(witness).Catalog.Up)
	require.Eventually(t, func() bool {
		c.verb(witness, "node", "do-without", dead.Name, "--accept-loss", "--down")
		return c.statusAt(witness).Catalog.Up
	}, patience, 100*time.Millisecond)
	c.restart(dead)
}

func TestKeepersFollowTheNodesAndTheirDisks(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 4})
	n1 := c.Node("n1")
	require.Zero(t, c.statusAt(n1).Keepers)
	joiner, err := c.AddNode(t.Context())
	require.NoError(t, err)
	c.awaitKeepers(n1, 5)

	joiner.Kill()
	require.NoError(t, joiner.Wipe())
	c.restart(joiner)
	c.awaitKeepers(n1, 5)
}

// No shard loses a disk, but no link could open again.
func TestRecoveryGivesUpLostKeepers(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 7, Shards: 1})
	owner, others := c.roles(parcel)
	w, original := c.collect(owner, parcel)
	holders := c.settle(owner, "/v1/route?key="+parcel, nil).Replicas
	others = slices.DeleteFunc(others, func(n *devcluster.Node) bool { return slices.Contains(holders, n.Name) })
	c.loseDisks(others)
	require.Eventually(t, func() bool { return c.statusAt(owner).Keepers.Lost }, patience, 100*time.Millisecond)

	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).fails("--old-machines-off")
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	c.awaitKeepers(owner, 7)
	c.requireOriginal(owner, w, original)
}
