package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// requireHeld returns a new write without a lineage, which waits while those with one go on.
func (c cluster) requireHeld(node *devcluster.Node) write {
	w := c.fromFastClock(node)
	w.Seq = c.now(node)
	require.Equal(c.t, "APPLIED", c.write(node, w).Outcome)
	w.Client, w.Lineage = "bare", ""
	require.Eventually(c.t, func() bool { return try(node, "/v1/write", w).Cause == "RESTORING" }, time.Minute, 50*time.Millisecond)
	return w
}

// loseBackedUp returns an empty cluster, and the backup of one that is gone.
func loseBackedUp(t *testing.T, edit func(*archive.Manifest)) (fresh cluster, dir string) {
	shape := devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}
	old, dir := start(t, shape), t.TempDir()
	begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()
	editManifest(t, dir, edit)
	old.destroy()
	return old.another(shape), dir
}

func TestARestoreByWallClocksAloneHoldsIDsWithoutALineage(t *testing.T) {
	c, dir := loseBackedUp(t, func(m *archive.Manifest) { m.Boot.ID = "another machine's" })
	begin(t, nil, "restore", "--from", dir, c.addr()).succeeds()
	n1 := c.Node("n1")
	c.restart(n1)
	w := c.requireHeld(n1)

	begin(t, nil, "shard", "fence", "--was-ahead", "0s", c.addr()).succeeds()
	w.Seq = c.now(n1)
	require.Equal(t, "APPLIED", c.write(n1, w).Outcome)
}

func TestTheBackupsMachineSeesThatAllWallClocksWentBack(t *testing.T) {
	c, dir := loseBackedUp(t, func(m *archive.Manifest) { m.Boot.At += time.Hour.Microseconds() })
	begin(t, nil, "restore", "--from", dir, c.addr()).fails("the clocks have gone back")
}

func TestARecoveryFromARebootedSurvivorHoldsIDsWithoutALineage(t *testing.T) {
	c, reboot := startRebootable(t)
	n1 := c.Node("n1")
	c.collect(n1, parcel)
	for _, node := range c.Nodes()[1:] {
		node.Kill()
	}
	reboot(n1)
	recoverFromN1(c)
	w := c.requireHeld(n1)

	begin(t, nil, "shard", "fence", "--was-ahead", "1h", c.addr()).succeeds()
	w.Seq = c.now(n1)
	require.Equal(t, "LOST", c.write(n1, w).Cause)
}
