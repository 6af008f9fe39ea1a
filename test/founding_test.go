package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func setAsideIn(node *devcluster.Node) []string {
	paths, _ := filepath.Glob(filepath.Join(node.Dir, "set-aside-*", "log"))
	return paths
}

func (c cluster) spoilIdentity(node *devcluster.Node) {
	node.Kill()
	require.NoError(c.t, os.Truncate(filepath.Join(node.Dir, "data", "identity"), 60))
}

func (c cluster) awaitLogged(node *devcluster.Node, words string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		log, _ := os.ReadFile(node.Log)
		require.Contains(t, string(log), words)
	}, patience, 50*time.Millisecond)
}

func TestLastCopiesAreNeitherDeniedNorDeleted(t *testing.T) {
	c := start(t, devcluster.Config{})
	c.collect(c.Node("n1"), parcel)
	for _, node := range c.Nodes() {
		c.spoilIdentity(node)
	}
	for _, node := range c.Nodes() {
		require.NoError(t, node.Restart())
	}
	_, err := (&admin.Client{Addr: c.Node("n2").URL()}).Init(t.Context())
	require.ErrorContains(t, err, "perhaps its last copy")
	for _, node := range c.Nodes() {
		c.awaitLogged(node, "has set its data aside")
		require.Equal(t, "UNKNOWN", try(node, "/v1/record?key="+parcel, nil).Outcome)
		require.Len(t, setAsideIn(node), 1)
	}
}

func TestDataSetAsideGoesOnceTheClusterIsWhole(t *testing.T) {
	c := start(t, devcluster.Config{})
	victim := c.Node("n1")
	requireRepair(c, victim, func() { c.spoilIdentity(victim) })
	c.awaitLogged(victim, "deleting data that was set aside")
	require.Eventually(t, func() bool { return len(setAsideIn(victim)) == 0 }, patience, 50*time.Millisecond)
}

func TestStrangersDirectoryIsLeftAlone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "data", "customers"), 0o755))
	output, err := exec.CommandContext(t.Context(), binary, "serve", "--name", "n1", "--dir", dir, "--join", "127.0.0.1:1").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "not a Waybill node's directory")
	require.DirExists(t, filepath.Join(dir, "data", "customers"))
}

func TestAnotherNodesDirectoryIsRefused(t *testing.T) {
	c := start(t, devcluster.Config{})
	w, original := c.collect(c.Node("n1"), parcel)
	first, second := c.Node("n1"), c.Node("n2")
	first.Kill()
	second.Kill()
	argv := slices.Clone(first.Argv)
	argv[slices.Index(argv, first.Dir)] = second.Dir
	output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "holds the data of node n2, and not of n1")

	c.restart(first, second)
	c.requireOriginal(second, w, original)
	require.Empty(t, setAsideIn(second))
}

// A copy exits beside the running cluster. Alone, it is that cluster at new addresses.
func TestColdCopy(t *testing.T) {
	c := start(t, devcluster.Config{})
	w, original := c.collect(c.Node("n1"), parcel)
	for _, node := range c.Nodes() {
		require.NoError(t, node.Stop())
	}
	config := devcluster.Config{Dir: t.TempDir(), Binary: binary, Shards: 8}
	for _, node := range c.Nodes() {
		require.NoError(t, os.CopyFS(filepath.Join(config.Dir, node.Name), os.DirFS(node.Disk())))
	}
	c.restart(c.Nodes()...)
	c.collect(c.Node("n1"), parcel)

	_, err := devcluster.Start(t.Context(), config)
	require.ErrorContains(t, err, "already running")
	c.restart(c.Nodes()...)
	require.Equal(t, "8000", c.record(c.Node("n2"), parcel).Counters["cod_cents"])

	for _, node := range c.Nodes() {
		node.Kill()
	}
	require.NoError(t, os.Remove(filepath.Join(config.Dir, "shape.json"))) // Its ports are no longer reserved.
	moved, err := devcluster.Start(t.Context(), config)
	require.NoError(t, err)
	defer moved.Close()
	c.requireOriginal(moved.Node("n3"), w, original)
	c.collect(moved.Node("n2"), parcel)
}

// A node without a cluster can't have heard of revocations. It takes an admin's token for this one request.
func TestOnlyAnAdminFoundsASecuredCluster(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Secure: true})
	node := c.Node("n1")
	node.Kill()
	require.NoError(t, node.Wipe())
	require.NoError(t, os.Remove(node.Log)) // The first process may have logged the same words.
	require.NoError(t, node.Restart())
	c.awaitLogged(node, "run `waybill init`")
	run := func(verb string, role token.Role) string {
		text, err := c.Token("somebody", role, 1)
		require.NoError(t, err)
		file := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		output, _ := exec.CommandContext(t.Context(), binary, verb, "--addr", node.URL(),
			"--ca", filepath.Join(c.KeysDir(), "ca.pem"), "--token-file", file).CombinedOutput()
		return strings.TrimSpace(string(output))
	}
	require.Contains(t, run("status", token.Admin), "this node is starting")
	require.Contains(t, run("init", token.Write), "needs the role admin")
	require.Contains(t, run("init", token.Admin), "founded cluster")
}
