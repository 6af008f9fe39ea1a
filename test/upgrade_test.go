package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
	"github.com/parcelwise/waybill/internal/verify/overlay"
)

// buildOld builds this program as if it knew only the oldest format.
func buildOld(t *testing.T) string {
	const path = "../internal/base/cluster/format.go"
	edits := overlay.New(t)
	newest := regexp.MustCompile(`NewestFormat = \w+`).FindString(edits.Source(path))
	edits.Replace(path, newest, "NewestFormat = OldestFormat")

	program := filepath.Join(t.TempDir(), "old")
	output, err := exec.Command("go", "build", edits.Flag(), "-o", program, "../cmd/waybill").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func TestUpgradeHasAWayBackUntilItIsFinalized(t *testing.T) {
	effort.SkipUnlessThorough(t)
	if basics.NewestFormat == basics.OldestFormat {
		t.Skip("there is only one format")
	}
	t.Parallel()
	old := buildOld(t)
	c, err := devcluster.Start(t.Context(), devcluster.Config{Dir: t.TempDir(), Binary: old, Shards: 8})
	require.NoError(t, err)
	defer c.Close()
	n1, n3 := c.Node("n1"), c.Node("n3")
	restart := func(program string, nodes ...*devcluster.Node) {
		for _, n := range nodes {
			n.Argv[0] = program
			require.NoError(t, n.Restart())
			require.NoError(t, c.WaitReady(t.Context()))
		}
	}
	waybill := func(args ...string) string {
		output, _ := exec.Command(binary, append(args, "--addr", n1.URL())...).CombinedOutput() // Its words say how it went.
		return string(output)
	}
	collect := []string{"add", parcel, "cents", "4000"}
	withFollowUp := slices.Concat(collect, []string{"--then", "add driver/17 cents 4000"})

	restart(binary, n1, c.Node("n2"))
	require.Contains(t, waybill(collect...), "total 4000")
	require.Contains(t, waybill("upgrade", "finalize"), "n3 can't read format")
	restart(binary, n3)
	require.Contains(t, waybill(withFollowUp...), "needs a newer format")
	for _, verb := range []string{"set k f x", "trim k f 1", "delete k f", "history k f --last 1", "history k f --follow"} {
		require.Contains(t, waybill(strings.Fields(verb)...), "needs a newer format")
	}
	require.Contains(t, waybill("status"), "`waybill upgrade finalize` would raise it")
	restart(old, n3)
	require.Contains(t, waybill(collect...), "total 8000")
	n3.Kill()
	require.Contains(t, waybill("upgrade", "finalize"), "no word from n3")

	restart(binary, n3)
	for range 2 {
		require.Contains(t, waybill("upgrade", "finalize"), fmt.Sprint("every node uses format ", basics.NewestFormat))
	}
	require.Contains(t, waybill(withFollowUp...), "total 12000")

	n3.Kill()
	runOld := func() string {
		output, err := exec.CommandContext(t.Context(), old, n3.Argv[1:]...).CombinedOutput()
		require.Error(t, err)
		return string(output)
	}
	require.Contains(t, runOld(), "Nothing was changed")
	require.NoError(t, n3.Wipe())
	require.Contains(t, runOld(), "Run a newer one")
	restart(binary, n3)
	require.Contains(t, waybill(collect...), "total 16000")
}
