package test

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// releaseOfFormat5 can't run beside this program.
const releaseOfFormat5 = "11942f21"

func buildCommit(t *testing.T, commit string) string {
	program, err := devtest.BuildCommit(t.Context(), t.TempDir(), commit)
	require.NoError(t, err)
	return program
}

// This follows docs/operators/upgrade.md with the real old program.
func TestAClusterOfFormat5Upgrades(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	old, archive := buildCommit(t, releaseOfFormat5), t.TempDir()
	c := startProgram(t, old, devcluster.Config{})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	runOld := func(args ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), old, args...).CombinedOutput()
		return string(output), err
	}
	w, original := c.collect(n1, parcel)
	output, err := runOld("backup", "--to", archive, c.addr())
	require.NoError(t, err, output)

	// A node that is upgraded alone only waits, and can go back.
	require.NoError(t, n1.Stop())
	n1.Argv[0] = binary
	require.NoError(t, n1.Restart())
	c.awaitUnready(n1, "another version still runs on n2, n3")
	c.collect(n2, parcel)
	n1.Argv[0] = old
	c.restart(n1)

	require.NoError(t, c.stopAll())
	oldArgv := slices.Clone(n3.Argv)
	for _, n := range c.Nodes() {
		n.Argv[0] = binary
	}
	c.restart(n1, n2, n3)
	c.awaitFormat(basics.BaseFormat)
	c.requireOriginal(n3, w, original)
	c.collect(n3, parcel)
	require.Equal(t, "12000", c.record(n2, parcel).Counters["cod_cents"])

	// The backups go on at the same place, and only with the new program.
	output, err = runOld("backup", "--to", archive, c.addr())
	require.Error(t, err)
	require.Contains(t, output, "runs another version")
	begin(t, nil, "backup", "--to", archive, c.addr()).succeeds()
	begin(t, nil, "backup", "verify", "--from", archive).succeeds()
	require.Equal(t, c.export(), exportCut(t, "--from", archive).records)

	require.NoError(t, n3.Stop())
	before := contentOf(t, n3.Dir)
	output, err = runOld(oldArgv[1:]...)
	require.Error(t, err)
	require.Contains(t, output, "Nothing was changed")
	require.Equal(t, before, contentOf(t, n3.Dir))
}
