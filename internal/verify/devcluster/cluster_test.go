package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestMain lets the test program play a node that is always ready, or the parent of one.
func TestMain(m *testing.M) {
	switch {
	case slices.Contains(os.Args, "--broken"):
		log.Fatal("the disk is on fire")
	case slices.Contains(os.Args, "serve"):
		listen := os.Args[slices.Index(os.Args, "--listen")+1]
		log.Fatal(http.ListenAndServe(listen, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {})))
	case slices.Contains(os.Args, "parent"):
		cluster, err := Start(context.Background(), Config{Dir: os.Args[2], Nodes: 1, Binary: os.Args[0]})
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(cluster.Addresses()[0])
		_, _ = io.ReadAll(os.Stdin)
	default:
		m.Run()
	}
}

func start(t *testing.T, config Config) *Cluster {
	cluster, err := Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

func readManifest(t *testing.T, dir string) (manifest Manifest) {
	content, err := os.ReadFile(filepath.Join(dir, ManifestName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &manifest))
	return manifest
}

func TestNodesJoinWithTheProgramThatWasNamedLast(t *testing.T) {
	cluster := start(t, Config{Dir: t.TempDir(), Nodes: 1, Binary: os.Args[0]})
	cluster.JoinWith("newer")
	node, err := cluster.newJoiner()
	require.NoError(t, err)
	require.Contains(t, node.Argv, "newer")
}

func TestFaultsAndGrowth(t *testing.T) {
	dir, died := t.TempDir(), make(chan string, 4)
	cluster := start(t, Config{Dir: dir, Nodes: 2, Binary: os.Args[0], OnExit: func(n *Node, _ error) { died <- n.Name }})
	n1, n2 := cluster.Node("n1"), cluster.Node("n2")
	require.Equal(t, "2", n1.Argv[slices.Index(n1.Argv, "--replicas")+1])
	require.NotEqual(t, n1.Zone, n2.Zone)

	n1.Kill()
	require.False(t, n1.Running())
	require.NoError(t, n1.Crashed())
	n3, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	require.Equal(t, n2.Address(), n3.Argv[slices.Index(n3.Argv, "--join")+1])

	require.NoError(t, n1.Restart())
	require.NoError(t, n2.Pause())
	require.NoError(t, cluster.WaitReady(t.Context()), "a paused node is not waited for")
	require.NoError(t, n2.Stop(), "a paused node can be stopped")
	manifest := readManifest(t, dir)
	require.Len(t, manifest.Nodes, 3)
	require.Equal(t, n1.PID(), manifest.Nodes[0].PID)

	require.NoError(t, n3.latest().cmd.Process.Kill())
	require.Equal(t, "n3", <-died, "only a death that was not asked for is reported")
	require.ErrorContains(t, n3.Crashed(), "n3 has died")
}

func TestFailedStartShowsTheLogAndLeavesNothing(t *testing.T) {
	var first string
	dir := t.TempDir()
	_, err := Start(t.Context(), Config{Dir: dir, Binary: os.Args[0], Customize: func(index int, spec *Spec) {
		if index == 0 {
			first = spec.Listen
		} else {
			spec.Flags = append(spec.Flags, "--broken")
		}
	}})
	require.ErrorContains(t, err, "the disk is on fire")
	require.NoFileExists(t, filepath.Join(dir, ManifestName))
	require.False(t, listening(first))
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestNodesDieWithTheirParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can tie a process to its parent")
	}
	parent := exec.Command(os.Args[0], "parent", t.TempDir())
	_, err := parent.StdinPipe()
	require.NoError(t, err)
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	var address string
	_, err = fmt.Fscanln(output, &address)
	require.NoError(t, err)
	require.True(t, listening(address))

	require.NoError(t, parent.Process.Kill())
	_ = parent.Wait()
	require.Eventually(t, func() bool { return !listening(address) }, 30*time.Second, 10*time.Millisecond)
}

func TestReservedPortsNeverOverlap(t *testing.T) {
	const nodes = 5
	taken := map[int]bool{}
	for range 50 {
		ports, err := ReservePorts(nodes)
		require.NoError(t, err)
		t.Cleanup(ports.Release)
		for node := range nodes {
			port := ports.First + portsPerNode*node
			require.False(t, taken[port])
			taken[port] = true
		}
	}
}

func TestPortsStayBelowThoseOfOutgoingConnections(t *testing.T) {
	for outgoing, first := range map[string]int{"32768\t60999\n": 32768, "16384\t65535\n": 16384, "": 49152} {
		low, high := portRange(outgoing)
		require.LessOrEqual(t, high, first)
		require.Greater(t, high-low, 5000)
	}
}
