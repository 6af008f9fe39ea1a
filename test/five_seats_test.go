package test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// Each rebooted member waits for the dead one's mark. Unless the first is replaced, the second reboot leaves two of five.
func TestCatalogOutlastsRebootsBesideADeadSeat(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Nodes: 5, Shards: 16})
	dead, witness := c.Node("n1"), c.Node("n5")
	c.awaitKeepers(witness, 5)
	c.awaitStatus("up on n1,n2,n3,n4,n5")
	w, original := c.collect(witness, parcel)

	dead.Kill()
	for _, name := range []string{"n2", "n3"} {
		c.awaitStatements(dead, 16)
		rebooted := c.Node(name)
		rebooted.Kill()
		require.NoError(t, os.RemoveAll(memory(rebooted)))
		require.Contains(t, c.verb(witness, "config", "set", "copy-rate", name[1:]+"00MB"), "is now")
		require.NoError(t, rebooted.Restart())
		require.Eventually(t, func() bool {
			status := c.statusAt(witness)
			return len(status.Catalog.Voters) == 4 && status.Waits == "" && status.ShardsOwned == status.Shards
		}, patience, 100*time.Millisecond)
		c.requireOriginal(rebooted, w, original)
	}
	c.restart(dead)
	c.awaitStatus("up on n1,n2,n3,n4,n5")
}

// No balancer stays in office for as long as a dead node is waited for.
func TestRebuildBeginsThoughBalancersKeepRestarting(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 6, Shards: 4, Customize: func(_ int, spec *devcluster.Spec) {
		spec.Flags = append(spec.Flags, "--replace-after", "15s")
	}})
	c.awaitStatus("up on n1,n2,n3,n4,n5")
	dead := c.Node("n6")
	begin(t, nil, "shard", "move", "0", "--to", "n1,n2,n6", c.addr()).succeeds()
	dead.Kill()
	for began := time.Now(); ; time.Sleep(time.Second) {
		var shard admin.Shard
		if getJSON(c.Node("n1").URL()+admin.Prefix+"shards/0", &shard) && len(shard.Placement) == 3 && shard.Placement[2] != dead.Name {
			break
		}
		require.Less(t, time.Since(began), 2*patience)
		if name := c.statusAt(c.Node("n1")).Catalog.Balancer; name != "" {
			require.NoError(t, c.Node(name).Restart())
			require.NoError(t, c.Node(name).WaitServing(t.Context()))
		}
	}
	c.restart(dead)
}
