package test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestTrustedDisksServeBesideADeadMachine(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	at := "--addr=" + n1.URL()
	require.Equal(t, "off\n", c.verb(n1, "config", "get", "trust-disks"))
	begin(t, nil, "config", "set", "trust-disks", "yes", at).fails("want on or off")
	c.trustDisks(n1)
	w, original := c.collect(n1, parcel)

	n3.Kill()
	for _, rebooted := range [][]*devcluster.Node{{n2}, {n1, n2}} {
		for _, node := range rebooted {
			node.Kill()
			require.NoError(t, os.RemoveAll(memory(node)))
		}
		for _, node := range rebooted {
			require.NoError(t, node.Restart())
		}
		require.Eventually(t, func() bool {
			status := c.statusAt(n1)
			return status.TrustsDisks && status.ShardsOwned == status.Shards && len(status.Catalog.Voters) == 2
		}, patience, 100*time.Millisecond)
		c.requireOriginal(n2, w, original)
		c.collect(n2, parcel)
	}

	begin(t, nil, "config", "set", "trust-disks", "off", at).fails("may still be on at n3")
	begin(t, nil, "config", "set", "trust-disks", "on", at).fails("only while all nodes are ready")
	c.restart(n3)
	c.untilItSays(n1, "is now off", "config", "set", "trust-disks", "off")
}

// The setting is off again, but a recovery can't know which map a lost disk has.
func TestRecoveryDemandsThatTrustedDisksAreWiped(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1, Window: shortWindow})
	owner, others := c.roles(parcel)
	w, original := c.collect(owner, parcel)
	c.trustDisks(owner)
	c.untilItSays(owner, "is now off", "config", "set", "trust-disks", "off")
	c.loseDisks(others)

	c.untilItSays(owner, "give --old-disks-wiped", "shard", "recover")
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).fails("--old-disks-wiped")
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-disks-wiped", c.addr()).succeeds()
	c.requireSurvived(owner, w, original)
	require.Equal(t, "4000", c.record(owner, parcel).Counters["cod_cents"])
}

func TestDisksAreNotTrustedBeforeTheUpgrade(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 2, Unfinalized: true})
	begin(t, nil, "config", "set", "trust-disks", "on", c.addr()).fails("finalize the upgrade first")
	begin(t, nil, "config", "set", "trust-disks", "off", c.addr()).succeeds()
}

func (c cluster) trustDisks(node *devcluster.Node) {
	c.untilItSays(node, "is now on", "config", "set", "trust-disks", "on")
}

// untilItSays repeats a command that refuses while some node is late.
func (c cluster) untilItSays(node *devcluster.Node, words string, args ...string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		require.Contains(t, c.verb(node, args...), words)
	}, patience, 100*time.Millisecond)
}
