package test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// These follow docs/repair/majority.md.

func (c cluster) salvage(node *devcluster.Node, flags ...string) *verb {
	folder := filepath.Dir(setAsideIn(node)[0])
	return begin(c.t, nil, append([]string{"salvage", folder}, flags...)...)
}

func (c cluster) awaitSetAside(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		require.NoError(c.t, node.Restart())
		c.awaitLogged(node, "setting the data aside")
		require.Eventually(c.t, func() bool { return len(setAsideIn(node)) > 0 }, patience, 10*time.Millisecond)
	}
}

func (c cluster) awaitAnswering(node *devcluster.Node) {
	require.Eventually(c.t, func() bool { return strings.Contains(c.verb(node, "status"), "3 up") }, patience, 100*time.Millisecond)
}

// flipInLog damages the log where it first has some text.
func (c cluster) flipInLog(node *devcluster.Node, text string) {
	segments, _ := filepath.Glob(filepath.Join(node.Dir, "data", "log", "*.log"))
	for _, path := range segments {
		data, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			data[at] ^= 1
			require.NoError(c.t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	require.FailNow(c.t, "the log lacks "+text)
}

func TestAllNodesComeBackFromWhatTheySetAside(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{})
	w, original := c.collect(c.Node("n1"), parcel)
	for _, node := range c.Nodes() {
		c.spoilIdentity(node)
	}
	c.awaitSetAside(c.Nodes()...)
	c.salvage(c.Node("n1")).fails("is another node using it?")
	for _, node := range c.Nodes() {
		node.Kill()
		require.Contains(t, c.salvage(node).succeeds(), "8 replicas, 0 of them damaged, and the whole log")
	}
	c.requireWaitForAcceptedLoss(c.Nodes()...)
	c.requireOriginal(c.Node("n2"), w, original)
	require.Contains(t, c.verb(c.Node("n1"), "catalog", "rebuild"), "the catalog is up")
	require.Eventually(t, func() bool { return strings.Contains(c.verb(c.Node("n1"), "status"), "healthy") }, patience, 100*time.Millisecond)
}

func TestLastCopyComesBackFromADamagedLog(t *testing.T) {
	t.Parallel()
	effort.SkipUnlessThorough(t)
	for _, stale := range []string{"is left", "is lost too"} {
		t.Run("the stale node "+stale, func(t *testing.T) {
			c := start(t, devcluster.Config{Window: shortWindow})
			n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
			n3.Kill()
			w, original := c.collect(n1, parcel)
			// It is longer than a sector, so some part of it lies whole in one.
			c.write(n1, write{Client: "other", Seq: c.now(n1), Key: "other", Ops: []op{event(strings.Repeat("damage here ", 60))}})
			c.collect(n1, "later")
			c.collect(n1, "later")
			n1.Kill()
			n2.Kill()
			c.flipInLog(n1, "damage here")
			require.NoError(t, n2.Wipe())
			if stale == "is lost too" {
				require.NoError(t, n3.Wipe())
			}
			c.awaitSetAside(n1)

			n1.Kill()
			c.salvage(n1).fails("Nothing was changed")
			require.Contains(t, c.salvage(n1, "--accept-loss").succeeds(), "the log up to its damage")
			for _, node := range c.Nodes() {
				require.NoError(t, node.Restart())
			}
			c.awaitAnswering(n1)
			var recovered string
			if stale == "is left" {
				c.awaitWait(n1, n2)
				require.Equal(t, "UNKNOWN", try(n3, "/v1/record?key="+parcel, nil).Outcome)
				// That is refused while n2 is only starting.
				require.Eventually(t, func() bool {
					return strings.Contains(c.verb(n1, "node", "do-without", "n2", "--accept-loss"), "n1 goes on without n2")
				}, patience, 100*time.Millisecond)
			} else {
				recovered = begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds()
			}
			c.requireKept(n2, w, original, recovered)
			require.Equal(t, "4000", c.record(n3, parcel).Counters["cod_cents"])
			require.NoError(t, c.WaitReady(t.Context()))
		})
	}
}

// Its peers remember that it had more, and must neither condemn it again nor take its word.
func TestNeedlessSalvageLosesNothing(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	old := filepath.Join(t.TempDir(), "old")
	n1.Kill()
	require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(n1.Disk(), "data"))))
	c.restart(n1)
	n3.Kill()
	w, original := c.collect(n1, parcel)
	n1.Kill()
	n2.Kill()
	require.NoError(t, os.Rename(old, filepath.Join(n1.Dir, "set-aside-1")))
	c.salvage(n1, "--accept-loss", "--replace-newer").succeeds()

	require.NoError(t, n1.Restart())
	require.NoError(t, n3.Restart())
	require.Eventually(t, func() bool { return strings.Contains(readiness(n1), "wait for n2") }, patience, 100*time.Millisecond)
	require.Equal(t, "UNKNOWN", try(n3, "/v1/record?key="+parcel, nil).Outcome)
	c.restart(n2)
	n2.Kill()
	c.requireOriginal(n1, w, original)
	log, err := os.ReadFile(n1.Log)
	require.NoError(t, err)
	require.NotContains(t, string(log), "setting the data aside")
}

// refilledSince returns a cluster whose n1 is stopped. It has a folder that it set aside, and newer replicas with a write that the folder lacks.
func refilledSince(t *testing.T) cluster {
	c := start(t, devcluster.Config{Shards: 1, Window: shortWindow})
	n1, old := c.Node("n1"), filepath.Join(t.TempDir(), "old")
	n1.Kill()
	require.NoError(t, os.Rename(filepath.Join(n1.Disk(), "data"), old))
	c.restart(n1)
	require.Eventually(t, func() bool { return c.whereabouts().Shards[0].Whole }, patience, 100*time.Millisecond)
	c.Node("n3").Kill()
	c.collect(n1, parcel)
	n1.Kill()
	require.NoError(t, os.Rename(old, filepath.Join(n1.Dir, "set-aside-1")))
	return c
}

func TestSalvageLeavesNewerReplicasInPlace(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := refilledSince(t)
	n1 := c.Node("n1")
	c.salvage(n1).fails("--replace-newer")
	c.salvage(n1, "--accept-loss").fails("--replace-newer")

	c.loseDisks(c.Nodes()[1:])
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	require.Equal(t, "4000", c.record(n1, parcel).Counters["cod_cents"])
}

func TestReplicasThatASalvageDisplacesAreKept(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := refilledSince(t)
	n1 := c.Node("n1")
	require.Contains(t, c.salvage(n1, "--replace-newer").succeeds(), "stays until you delete it")
	kept, err := filepath.Glob(filepath.Join(n1.Dir, "set-aside-2-*", "given-up"))
	require.NoError(t, err)
	require.Len(t, kept, 1)
}

// requireWaitForAcceptedLoss starts nodes, which must answer nothing until an operator accepts a loss.
func (c cluster) requireWaitForAcceptedLoss(nodes ...*devcluster.Node) {
	command := []string{"node", "do-without", "--accept-loss"}
	for _, node := range nodes {
		require.NoError(c.t, node.Restart())
		command = append(command, node.Name)
	}
	waits := func(node *devcluster.Node) bool { return strings.Contains(readiness(node), "do-without") }
	for _, node := range nodes {
		require.Eventually(c.t, func() bool { return waits(node) }, patience, 100*time.Millisecond)
	}
	require.Equal(c.t, "UNKNOWN", try(nodes[0], "/v1/record?key="+parcel, nil).Outcome)
	require.Eventually(c.t, func() bool {
		c.verb(nodes[0], command...)
		return !slices.ContainsFunc(nodes, waits)
	}, patience, 100*time.Millisecond)
	require.NoError(c.t, c.WaitReady(c.t.Context()))
}

func TestSalvageOfOldCopiesOnMostNodesWaitsForAnOperator(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{})
	c.collect(c.Node("n1"), parcel)
	old := t.TempDir()
	for _, node := range c.Nodes() {
		node.Kill()
		require.NoError(t, os.CopyFS(filepath.Join(old, node.Name), os.DirFS(filepath.Join(node.Disk(), "data"))))
	}
	c.restart(c.Nodes()...)
	c.collect(c.Node("n1"), parcel)
	for _, node := range c.Nodes() {
		node.Kill()
		require.NoError(t, os.Rename(filepath.Join(old, node.Name), filepath.Join(node.Dir, "set-aside-1")))
		c.salvage(node, "--replace-newer").succeeds()
	}
	c.requireWaitForAcceptedLoss(c.Nodes()...)
	require.Equal(t, "4000", c.record(c.Node("n1"), parcel).Counters["cod_cents"])
}

// overwriteLogsEnd kills a node, and fills its log with one byte from the sector on that has some text.
func (c cluster) overwriteLogsEnd(node *devcluster.Node, text string, with byte) {
	node.Kill()
	segments, _ := filepath.Glob(filepath.Join(node.Dir, "data", "log", "*.log"))
	for _, path := range segments {
		data, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			copy(data[at-at%512:], bytes.Repeat([]byte{with}, 4096))
			require.NoError(c.t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	require.FailNow(c.t, "the log lacks "+text)
}

func TestLoneNodeOfThreeWantedWaitsWithAGarbledLog(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Nodes: 1, Shards: 1, Flags: []string{"--replicas", "3"}})
	n1 := c.Node("n1")
	c.write(n1, write{Client: "other", Seq: c.now(n1), Key: "other", Ops: []op{event(strings.Repeat("x", 2000) + "the end")}})
	c.overwriteLogsEnd(n1, "the end", 0x5a)
	require.NoError(t, os.RemoveAll(memory(n1))) // Only the log's bytes tell.
	c.requireWaitForAcceptedLoss(n1)
}

func TestSalvageRemembersThatOnlyAPeerKnewTheLogToBeShort(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, reboot := startRebootable(t)
	n1, data, old := c.Node("n1"), filepath.Join(c.Node("n1").Dir, "data"), filepath.Join(t.TempDir(), "old")
	n1.Kill()
	require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(n1.Disk(), "data"))))
	c.restart(n1)
	c.collect(n1, parcel)
	reboot(n1)
	c.Node("n3").Kill() // It then stays in doubt.
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(old, data))
	require.NoError(t, n1.Restart())
	c.awaitLogged(n1, "this disk has gone back in time")
	n1.Kill()
	require.NoError(t, os.Rename(data, filepath.Join(n1.Dir, "set-aside-1")))
	c.salvage(n1).fails("give --accept-loss")
	c.salvage(n1, "--accept-loss").succeeds()
}

func TestRecoveryDoesNotWaitForASurvivorWhoseLogCountsAsCut(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Window: shortWindow})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	n3.Kill()
	w, original := c.collect(n1, parcel)
	n1.Kill()
	n2.Kill()
	require.NoError(t, n2.Wipe())
	require.NoError(t, n3.Wipe())
	require.NoError(t, os.Rename(filepath.Join(n1.Dir, "data"), filepath.Join(n1.Dir, "set-aside-1")))
	c.salvage(n1).succeeds()
	for _, node := range c.Nodes() {
		require.NoError(t, node.Restart())
	}
	c.awaitAnswering(n1)
	recovery := begin(t, nil, "shard", "recover", "--accept-loss", c.addr())
	recovery.says("all shards serve")
	c.requireKept(n2, w, original, recovery.succeeds())
	require.Equal(t, "4000", c.record(n3, parcel).Counters["cod_cents"])
	require.NoError(t, c.WaitReady(t.Context()))
}

func TestRecoverNamesAWaitThatOnlyAnOperatorCanEnd(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	n1 := c.Node("n1")
	n1.Kill()
	require.NoError(t, os.Rename(filepath.Join(n1.Dir, "data"), filepath.Join(n1.Dir, "set-aside-1")))
	c.salvage(n1).succeeds()
	require.NoError(t, n1.Restart())
	require.Eventually(t, func() bool { return strings.Contains(readiness(n1), "do-without") }, patience, 100*time.Millisecond)
	recovery := begin(t, nil, "shard", "recover", "--accept-loss", c.addr())
	recovery.says("waybill node do-without n1 --accept-loss")
	c.verb(n1, "node", "do-without", "n1", "--accept-loss")
	recovery.succeeds()
}
