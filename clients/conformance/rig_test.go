package conformance

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const (
	device = "scanner-17"
	shards = 4
	// window is short, so that a device can be offline for longer.
	window     = 4 * time.Second
	pastWindow = window * 3 / 2
	patience   = time.Minute
)

// rig is one case's cluster, network and device.
type rig struct {
	t                *testing.T
	command          string
	cluster          *devcluster.Cluster
	network          *network
	clock            wallClock
	token, tokenFile string
	// language is empty unless the library is one of ours.
	language string
	// prefix and environment are for the next lives of the program.
	prefix, environment string
	// endGivenStreams returns once nothing is open to the last node that was given all addresses.
	endGivenStreams func()
}

// newRig keeps outcomes for an hour, or only for the window if the case's name says that they are forgotten.
// The name also says whether the nodes still use the old format.
func newRig(t *testing.T, command string, window time.Duration, nodes int) *rig {
	keep := time.Hour
	if strings.HasSuffix(t.Name(), "-forgotten") {
		keep = window
	}
	cluster, err := devcluster.Start(t.Context(), devcluster.Config{
		Dir: t.TempDir(), Binary: binary, Nodes: nodes, Shards: shards, Secure: true, Window: window, KeepOutcomes: keep,
		Flags: []string{"--memory", "256MiB"}, Unfinalized: strings.HasPrefix(path.Base(t.Name()), "old-format-"),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	r := &rig{t: t, command: command, cluster: cluster, network: newNetwork(t, cluster), clock: newWallClock(t)}
	r.tokenFile = filepath.Join(t.TempDir(), "token")
	r.token = r.issueToken(1)
	return r
}

// issueToken leaves a token where the device looks for a new one. Tokens for different numbers of clients differ.
func (r *rig) issueToken(clients int) string {
	issued, err := r.cluster.Token(device, token.Write, 100+clients)
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(r.tokenFile, []byte(issued), 0o600))
	return issued
}

// read asks the cluster directly, and returns false if the key was never written.
func (r *rig) read(path string, query url.Values, into any) (found bool) {
	nodes := r.cluster.Nodes()
	require.Eventually(r.t, func() bool {
		address := nodes[rand.N(len(nodes))].URL() + path + "?" + query.Encode()
		response, err := r.network.send(r.t.Context(), address, "Bearer "+r.token, nil)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		found = response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(into) == nil
		return found || response.StatusCode == http.StatusNotFound
	}, patience, 10*time.Millisecond)
	return found
}

// requireStored requires that the record's history is exactly these events, with $40 collected for each.
func (r *rig) requireStored(key string, events ...string) {
	var stored []string
	for page := (reply{Next: "1"}); page.Next != ""; {
		query := url.Values{"key": {key}, "field": {"history"}, "from": {page.Next}}
		page = reply{}
		r.read("/v1/history", query, &page)
		for _, e := range page.Events {
			stored = append(stored, e.Event)
		}
	}
	require.Equal(r.t, events, stored, "each write must apply once, and in order")
	var record reply
	if r.read("/v1/record", url.Values{"key": {key}}, &record) {
		require.Equal(r.t, fmt.Sprint(4000*len(events)), record.Counters["cents"])
	}
}

// collect is the write that requireStored expects, and collected its results if it is the record's nth.
func collect(event string) []object {
	return []object{add("cents", 4000), appendEvent("history", event)}
}

func collected(n int) []string { return []string{fmt.Sprint(4000 * n), fmt.Sprint(n)} }

// withOutbox is the setting for a new outbox, which is alone in its folder.
func withOutbox(t *testing.T) (settings object, path string) {
	path = filepath.Join(t.TempDir(), "outbox")
	return object{"outbox": path}, path
}

// killOwner kills the node that owns key, and starts it again.
func (r *rig) killOwner(key string) {
	require.NoError(r.t, r.cluster.WaitReady(r.t.Context()))
	var route struct{ Owner string }
	r.read("/v1/route", url.Values{"key": {key}}, &route)
	require.NoError(r.t, r.cluster.Node(route.Owner).Restart())
}

// wallClock steps the device's clock through libfaketime. Programs that go round the C library, as Go's do, don't see it.
type wallClock struct {
	t             *testing.T
	library, file string
}

func newWallClock(t *testing.T) wallClock {
	c := wallClock{t: t, file: filepath.Join(t.TempDir(), "clock")}
	if found, _ := filepath.Glob("/usr/lib/*/faketime/libfaketimeMT.so.1"); len(found) > 0 {
		c.library = found[0]
	} else if *languages != "go" || *another != "" {
		t.Fatal("stepping the clock needs libfaketime")
	}
	c.step()
	return c
}

func (c wallClock) environment() string {
	return fmt.Sprintf("LD_PRELOAD=%s FAKETIME_TIMESTAMP_FILE=%q FAKETIME_NO_CACHE=1 DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0", c.library, c.file)
}

// step sets the clock wrong by one to three days, either way.
func (c wallClock) step() {
	days := []string{"-3d", "-2d", "-1d", "+1d", "+2d", "+3d"}
	require.NoError(c.t, os.WriteFile(c.file+".new", []byte(days[rand.N(len(days))]), 0o600))
	require.NoError(c.t, os.Rename(c.file+".new", c.file))
}
