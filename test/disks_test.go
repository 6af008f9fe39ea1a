package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// requireRepair has a node come back with a spoilt disk, and then makes the
// cluster depend on what that node holds.
func requireRepair(c cluster, victim *devcluster.Node, spoil func()) {
	var others []*devcluster.Node
	for _, node := range c.Nodes() {
		if node != victim {
			others = append(others, node)
		}
	}
	w, original := c.collect(victim, parcel)
	victim.Kill()
	spoil()
	c.restart(victim)

	for _, other := range others {
		other.Kill()
		c.requireOriginal(victim, w, original)
		c.restart(other)
	}
}

func TestEmptyDiskCatchesUp(t *testing.T) {
	c := start(t, devcluster.Config{})
	victim := c.Nodes()[0]
	requireRepair(c, victim, func() { require.NoError(t, victim.Wipe()) })
}

func TestOldCopyOfADiskIsNoticed(t *testing.T) {
	c := start(t, devcluster.Config{})
	victim, backup := c.Nodes()[1], t.TempDir()
	c.collect(victim, parcel)
	victim.Kill()
	require.NoError(t, os.CopyFS(backup, os.DirFS(victim.Disk())))
	c.restart(victim)

	requireRepair(c, victim, func() {
		require.NoError(t, victim.Wipe())
		require.NoError(t, os.Rename(backup, victim.Dir))
	})
	log, err := os.ReadFile(victim.Log)
	require.NoError(t, err)
	// It catches up in place, unless an owner that counts on the lost entries reaches it first.
	require.Regexp(t, "this disk has gone back in time|setting the data aside", string(log))
}

func TestNodeThatMissedTheLogGetsASnapshot(t *testing.T) {
	// The smallest budget checkpoints every 8 MiB, and no log is kept beyond that.
	c := start(t, devcluster.Config{Shards: 1, Flags: []string{"--memory", "256MiB", "--retained-log", "0"}})
	owner, others := c.roles(parcel)
	away := others[0]
	away.Kill()

	w, original := c.collect(owner, parcel)
	large := event(strings.Repeat("x", 60<<10))
	for range 100 {
		bulk := write{Client: "hub-1", Seq: c.now(owner), Key: "bulk", Ops: []op{large, large, large, large}}
		require.Equal(t, "APPLIED", c.write(owner, bulk).Outcome)
	}
	c.restart(away)

	// Only the node that was away can make a majority with the owner, and then it must lead.
	others[1].Kill()
	c.collect(owner, "parcel/other")
	owner.Kill()
	c.restart(others[1])
	c.requireOriginal(away, w, original)
	require.Equal(t, "400", c.record(away, "bulk").Histories["history"])
}
