package test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// refusalBy starts a program in the place of a stopped node, and returns what the program said as it exited.
func refusalBy(t *testing.T, program string, node *devcluster.Node) string {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, program, node.Argv[1:]...).CombinedOutput()
	require.NoError(t, ctx.Err(), "%s", output)
	require.Error(t, err, "%s", output)
	return string(output)
}

func TestTheUpgradeRollsAndHasAWayBackUntilItIsFinalized(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	t.Run("from 1.3.0", func(t *testing.T) { rollUpgrade(t, devtest.Release130) })
	t.Run("from 1.4.0", func(t *testing.T) { rollUpgrade(t, devtest.Release140) })
}

func rollUpgrade(t *testing.T, release string) {
	t.Parallel()
	old := buildCommit(t, release)
	c := startProgram(t, old, devcluster.Config{})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	collected := 0
	// A write needs a majority, so with a third node down each pair of programs is seen to work together.
	restart := func(program string, node *devcluster.Node) {
		require.NoError(t, node.Stop())
		up := slices.DeleteFunc(c.Nodes(), func(n *devcluster.Node) bool { return n == node })
		w, original := c.collect(up[0], parcel)
		node.Argv[0] = program
		c.restart(node)
		c.requireOriginal(node, w, original)
		collected += 4000
	}
	waybill := func(args ...string) string {
		output, _ := exec.Command(binary, append(args, "--addr", n1.URL())...).CombinedOutput() // Its words say how it went.
		return string(output)
	}

	if release == devtest.Release130 {
		require.Contains(t, waybill("export", "--events"), "upgrade the nodes")
		require.Contains(t, waybill("import", "-"), "upgrade the nodes")
	}
	restart(binary, n1)
	restart(binary, n2)
	require.Contains(t, waybill("upgrade", "finalize"), "n3 can't read format")
	restart(binary, n3)
	require.Contains(t, waybill("status"), "`waybill upgrade finalize` would raise it")
	restart(old, n3)
	n3.Kill()
	require.Contains(t, waybill("upgrade", "finalize"), "no word from n3")

	restart(binary, n3)
	for range 2 {
		require.Contains(t, waybill("upgrade", "finalize"), fmt.Sprint("every node uses format ", basics.NewestFormat))
	}
	n3.Kill()
	require.Contains(t, refusalBy(t, old, n3), "Nothing was changed")
	require.NoError(t, n3.Wipe())
	require.Contains(t, refusalBy(t, old, n3), "Run a newer one")
	restart(binary, n3)
	require.Equal(t, fmt.Sprint(collected), c.record(n3, parcel).Counters["cod_cents"])
}

// Until the upgrade is finalized, the way back must also be open for a backup that the new program took.
func TestTheLastReleaseRestoresABackupFromBeforeFinalizing(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Unfinalized: true})
	old, archive := buildCommit(t, devtest.Release130), t.TempDir()
	w, original := c.collect(c.Node("n1"), parcel)
	begin(t, nil, "backup", "--to", archive, c.addr()).succeeds()
	records := c.export()
	require.NoError(t, c.stopAll())

	restored := startProgram(t, old, devcluster.Config{})
	output, err := exec.CommandContext(t.Context(), old, "restore", "--from", archive, restored.addr()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, records, restored.export())
	restored.requireOriginal(restored.Node("n1"), w, original)
}

func TestFinalizingThatStopsHalfwaySaysThatTheWayBackIsClosed(t *testing.T) {
	c := start(t, devcluster.Config{Shards: 2, Unfinalized: true})
	firstStep := admin.Client{Addr: c.Node("n1").URL()}
	require.Eventually(t, func() bool {
		answer, err := firstStep.Open(t.Context(), firstStep.Addr, "POST", "upgrade/finalize", nil)
		if err == nil {
			answer.Close()
		}
		return err == nil
	}, patience, 100*time.Millisecond)
	c.Node("n3").Kill()
	begin(t, nil, "upgrade", "finalize", "--addr", firstStep.Addr).fails("no node can go back")
	c.restart(c.Node("n3"))
	output, _ := exec.Command(binary, "status", "--addr", firstStep.Addr).CombinedOutput() // It need not be healthy yet.
	require.Contains(t, string(output), "no node can go back any more")
}
