package test

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// startWithMemory gives each node a run folder of its own.
func startWithMemory(t *testing.T, config devcluster.Config) (c cluster, folder func(*devcluster.Node) string) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs a folder in memory")
	}
	memory, err := os.MkdirTemp("/dev/shm", "waybill-test-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(memory) })
	customize := config.Customize
	config.Customize = func(i int, spec *devcluster.Spec) {
		if customize != nil {
			customize(i, spec)
		}
		spec.Flags = append(spec.Flags, "--run-dir", filepath.Join(memory, spec.Name))
	}
	return start(t, config), func(node *devcluster.Node) string { return filepath.Join(memory, node.Name) }
}

// startRebootable returns a reboot, which kills a node, and takes away what its machine's memory had.
func startRebootable(t *testing.T) (c cluster, reboot func(*devcluster.Node)) {
	c, memory := startWithMemory(t, devcluster.Config{})
	return c, func(node *devcluster.Node) {
		node.Kill()
		require.NoError(t, os.RemoveAll(memory(node)))
	}
}

func (c cluster) verb(node *devcluster.Node, args ...string) string {
	output, _ := exec.Command(binary, append(args, "--addr", node.URL())...).CombinedOutput() // Its words say how it went.
	return string(output)
}

func readiness(node *devcluster.Node) string {
	response, err := http.Get(node.URL() + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// awaitWait returns once a node says that all the shards wait for an absent one.
func (c cluster) awaitWait(node, absent *devcluster.Node) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		return strings.Contains(c.verb(node, "node", "list"), node.Name+": after a reboot or a long stop, or on an old disk, replicas of shards 0,1,2,3,4,5,6,7 wait for "+absent.Name+",")
	}, patience, 100*time.Millisecond)
}

func TestRestartedProcessesNeedNoDeadPeer(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	w, original := c.collect(n1, parcel)
	n3.Kill()
	n1.Kill()
	require.NoError(t, n2.Stop())
	c.restart(n1, n2)
	c.requireOriginal(n1, w, original)
}

func TestRebootedNodesWaitUntilAnOperatorDoesWithoutTheDeadOne(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, reboot := startRebootable(t)
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	w, original := c.collect(n1, parcel)
	require.Contains(t, c.verb(n1, "node", "do-without", "n3", "--accept-loss"), "no node waits for n3")
	for _, node := range c.Nodes() {
		reboot(node)
	}
	require.NoError(t, n1.Restart())
	require.NoError(t, n2.Restart())
	c.awaitWait(n1, n3)
	c.awaitWait(n2, n3)

	const command = "`waybill node do-without n3 --accept-loss`"
	require.Eventually(t, func() bool { return strings.Contains(c.verb(n1, "status"), command) }, patience, 100*time.Millisecond)
	require.Contains(t, readiness(n2), command)
	require.Contains(t, c.verb(n1, "node", "do-without", "n9"), "there is no node")
	require.Eventually(t, func() bool {
		return strings.Contains(c.verb(n1, "node", "do-without", "n3"), "n2 waits for n3, in 8 shards")
	}, patience, 100*time.Millisecond)
	require.Equal(t, "UNKNOWN", try(n1, "/v1/write", w).Outcome)

	// Its ports refuse, but so do those of a paused node behind a firewall.
	require.Eventually(t, func() bool {
		return strings.Contains(c.verb(n1, "node", "do-without", "n3", "--accept-loss"), "run this again with --down")
	}, patience, 100*time.Millisecond)
	require.Equal(t, "UNKNOWN", try(n1, "/v1/write", w).Outcome)

	// On a crowded machine a node may miss the command, which can be run again.
	require.Eventually(t, func() bool {
		c.verb(n1, "node", "do-without", "n3", "--accept-loss", "--down")
		return !strings.Contains(readiness(n1)+readiness(n2), command)
	}, patience, 100*time.Millisecond)
	c.requireOriginal(n2, w, original)
	c.restart(n3)
}

func TestAllRebootAndOneDiskIsEmpty(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, reboot := startRebootable(t)
	owner, others := c.roles(parcel)
	w, original := c.collect(owner, parcel)
	for _, node := range c.Nodes() {
		reboot(node)
	}
	require.NoError(t, owner.Wipe())
	c.restart(c.Nodes()...)
	c.requireOriginal(others[0], w, original)
}

// A volume's snapshot keeps the files' inodes, so the identity keeps its own.
func TestVolumeIsRolledBackWhileTheOtherHolderIsDown(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{})
	victim, holder, lagging := c.Node("n1"), c.Node("n2"), c.Node("n3")
	c.collect(victim, parcel)
	lagging.Kill()
	victim.Kill()
	snapshot, data := t.TempDir(), filepath.Join(victim.Dir, "data")
	for _, part := range []string{"log", "store"} {
		require.NoError(t, os.CopyFS(filepath.Join(snapshot, part), os.DirFS(filepath.Join(data, part))))
	}
	require.NoError(t, os.Link(filepath.Join(data, "identity"), filepath.Join(snapshot, "identity")))
	c.restart(victim)
	w, original := c.collect(victim, parcel)
	victim.Kill()
	holder.Kill()
	parts, err := os.ReadDir(snapshot)
	require.NoError(t, err)
	for _, part := range parts {
		require.NoError(t, os.RemoveAll(filepath.Join(data, part.Name())))
		require.NoError(t, os.Rename(filepath.Join(snapshot, part.Name()), filepath.Join(data, part.Name())))
	}

	require.NoError(t, victim.Restart())
	require.NoError(t, lagging.Restart())
	c.awaitWait(victim, holder)
	require.Equal(t, "UNKNOWN", try(lagging, "/v1/record?key="+parcel, nil).Outcome)
	c.restart(holder)
	c.requireOriginal(lagging, w, original)
}

// The old member would make up a majority with one that has missed the same edits.
func TestCatalogMemberOnAnOldDiskWaitsAndIsReplaced(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, reboot := startRebootable(t)
	witness, victim, lagging := c.Node("n1"), c.Node("n2"), c.Node("n3")
	lagging.Kill()
	victim.Kill()
	snapshot, identity := t.TempDir(), filepath.Join("data", "identity")
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(victim.Disk())))
	require.NoError(t, os.Remove(filepath.Join(snapshot, identity)))
	require.NoError(t, os.Link(filepath.Join(victim.Dir, identity), filepath.Join(snapshot, identity)))
	c.restart(victim)
	w, original := c.collect(victim, parcel)
	reboot(victim)
	reboot(witness)
	require.NoError(t, victim.Wipe())
	require.NoError(t, os.Rename(snapshot, victim.Dir))
	moved := t.TempDir()
	require.NoError(t, os.CopyFS(moved, os.DirFS(witness.Disk())))
	require.NoError(t, witness.Wipe())
	require.NoError(t, os.Rename(moved, witness.Dir))

	require.NoError(t, victim.Restart())
	require.NoError(t, lagging.Restart())
	c.awaitWait(victim, witness)
	members := netip.MustParseAddrPort(strings.TrimPrefix(victim.URL(), "http://"))
	dialMember := func() error {
		conn, err := net.Dial("tcp", netip.AddrPortFrom(members.Addr(), members.Port()+2).String())
		if err != nil {
			return err
		}
		return conn.Close()
	}
	devtest.Throughout(time.Second, func() { require.ErrorIs(t, dialMember(), syscall.ECONNREFUSED, "the old member runs") })

	c.restart(witness)
	c.awaitLogged(victim, "this node's catalog member has caught up")
	require.Eventually(t, func() bool { return dialMember() == nil }, patience, 50*time.Millisecond, "that is not the member's port")
	c.requireOriginal(lagging, w, original)
}
