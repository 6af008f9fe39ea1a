package test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
	"github.com/parcelwise/waybill/internal/verify/overlay"
)

// buildWith builds this program with one change in its list of formats.
func buildWith(t *testing.T, from, to string) string {
	edits := overlay.New(t)
	edits.Replace("../internal/base/cluster/format.go", from, to)
	program := filepath.Join(t.TempDir(), "waybill")
	output, err := exec.Command("go", "build", "-buildvcs=false", edits.Flag(), "-o", program, "../cmd/waybill").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func (c cluster) stopAll() error {
	var stops errgroup.Group
	for _, n := range c.Nodes() {
		stops.Go(n.Stop)
	}
	return stops.Wait()
}

// ageDisks makes the stopped nodes' disks look as the last release left them.
func (c cluster) ageDisks() {
	for _, n := range c.Nodes() {
		require.NoError(c.t, os.Remove(filepath.Join(n.Dir, "waybill-format-"+basics.BaseFormat.Name())))
	}
}

func contentOf(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	for _, path := range filesIn(t, dir) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Size() > 0 { // The lock touches an empty one.
			files[path] = fmt.Sprint(info.Size(), info.ModTime())
		} else {
			files[path] = ""
		}
	}
	return files
}

func statusOf(url string) (int, string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func (c cluster) awaitUnready(node *devcluster.Node, saying string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		status, why := statusOf(node.URL() + "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, why, saying)
	}, patience, 20*time.Millisecond)
}

// standInForOld answers at a node's peer port as 1.1.0 does to what it does not know.
func standInForOld(t *testing.T, node *devcluster.Node) (stop func() error) {
	port, err := net.Listen("tcp", portOf(node, 1))
	require.NoError(t, err)
	old := &http.Server{Handler: http.NotFoundHandler()}
	go old.Serve(port)
	return old.Close
}

func TestUpgradeWaitsForAllNodesAndChangesNothingMeanwhile(t *testing.T) {
	c := start(t, devcluster.Config{Unfinalized: true})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	w, original := c.collect(n1, parcel)
	require.NoError(t, c.stopAll())
	c.ageDisks()
	before := contentOf(t, n1.Dir)

	stopOld := standInForOld(t, n2)
	require.NoError(t, n1.Restart())
	c.awaitUnready(n1, "another version still runs on n2; there is no word from n3")
	require.Equal(t, "UNKNOWN", try(n1, "/v1/write", w).Outcome)
	alive, _ := statusOf(n1.URL() + "/livez")
	require.Equal(t, http.StatusOK, alive)
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(n1.Log)
		return strings.Contains(string(log), "another version still runs on n2")
	}, patience, 50*time.Millisecond)

	require.NoError(t, stopOld())
	require.NoError(t, n2.Restart())
	c.awaitUnready(n1, "so far: there is no word from n3")
	c.awaitUnready(n2, "so far: there is no word from n3")
	require.Equal(t, before, contentOf(t, n1.Dir))

	c.restart(n3)
	c.requireOriginal(n3, w, original)
}

func TestUpgradeGoesOnWithoutADeadNode(t *testing.T) {
	c := start(t, devcluster.Config{Unfinalized: true})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	c.collect(n1, parcel)
	require.NoError(t, c.stopAll())
	c.ageDisks()

	usual := n1.Argv
	n1.Argv = append(slices.Clone(usual), "--upgrade-without", "n2,n3")
	require.NoError(t, n1.Restart())
	c.awaitUnready(n1, "can't do without n2, n3")
	n1.Argv = append(slices.Clone(usual), "--upgrade-without", "n3")
	c.restart(n1, n2)
	w, original := c.collect(n2, parcel)

	// It returns with the old program, whose requests name no protocol.
	for _, path := range []string{"/catalog/state", "/catalog/hello", "/report", "/peer/packets"} {
		status, why := statusOf("http://" + portOf(n1, 1) + path)
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, why, `speaks "waybill-peer/8", not ""`)
	}
	// And then with this one, on its old disk.
	c.restart(n3)
	n1.Kill()
	c.requireOriginal(n3, w, original)
	require.Equal(t, "8000", c.record(n3, parcel).Counters["cod_cents"])
}

// A `backup --follow` that is left running through the upgrade would save what it does not know, and so spoil its series.
func TestABackupOfAnOlderProgramGetsNoData(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	n1 := c.Node("n1")
	c.collect(n1, parcel)
	var view admin.Whereabouts
	require.True(t, getJSON(n1.URL()+admin.Prefix+"whereabouts", &view))
	for path, body := range map[string]any{feed.ImagePath: nil, feed.LogPath: []feed.Cursor{{Next: 1}}} {
		require.Equal(t, http.StatusBadRequest, try(n1, admin.Prefix+path+"?shard=0&cluster="+view.Cluster, body).Status, path)
	}
}

func TestALaterFormatIsRefusedUntouched(t *testing.T) {
	effort.SkipUnlessThorough(t)
	fresh := start(t, devcluster.Config{Nodes: 1, Shards: 2})
	later := buildWith(t, "BaseFormat Format = ", "BaseFormat Format = 1 + ")
	c := startProgram(t, later, devcluster.Config{Nodes: 1, Shards: 2})
	n1, archive, laterFormat := c.Node("n1"), t.TempDir(), fmt.Sprint("has format ", basics.NewestFormat+1)
	c.collect(n1, parcel)
	output, err := exec.CommandContext(t.Context(), later, "backup", "--to", archive, c.addr()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	begin(t, nil, "backup", "--to", archive, c.addr()).fails("runs another version")
	begin(t, nil, "restore", "--from", archive, fresh.addr()).fails(laterFormat)

	c.JoinWith(binary)
	joining, cancel := context.WithCancel(t.Context())
	var adding errgroup.Group
	adding.Go(func() error { _, err := c.AddNode(joining); return err })
	require.Eventually(t, func() bool { return c.Node("n2") != nil }, patience, time.Millisecond)
	c.awaitUnready(c.Node("n2"), "another version of Waybill runs there")
	cancel()
	require.Error(t, adding.Wait())

	require.NoError(t, c.stopAll())
	before := contentOf(t, n1.Dir)
	begin(t, nil, n1.Argv[1:]...).fails(laterFormat)
	require.Equal(t, before, contentOf(t, n1.Dir))
}
