package test

import (
	"errors"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestRecoveryOnOtherMachinesNeedsTheOperatorsWord(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	others := c.Nodes()[1:]
	c.collect(c.Node("n1"), parcel)
	c.loseDisks(others)
	// Each machine has seen its disk stop, but the disk may have been moved to another, and run there.
	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).fails("the lost disks of n2, n3")

	c.destroy()
	for _, node := range others {
		require.NoError(t, os.RemoveAll(memory(node)))
	}
	c.loseDisks(others)
	require.Contains(t, begin(t, nil, "shard", "recover", c.addr()).succeeds(), "--old-machines-off")
	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).fails("the lost disks of n2, n3")
	require.Zero(t, c.whereabouts().Shards[0].Generation)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
}

// The disk of n2 moves from machine A to machine B. After the disaster an empty n2 starts on A, which has not rebooted,
// and an empty n3 on a new machine. Both old machines may still run, although A remembers the lost disk.
func TestRecoveryOnAMachineThatTheDiskHadLeftNeedsTheOperatorsWord(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	c.collect(n1, parcel)
	machineA := memory(n2) + "-A"
	n2.Kill()
	require.NoError(t, os.Rename(memory(n2), machineA))
	require.NoError(t, n2.Restart())
	require.NoError(t, n2.WaitReady(t.Context()))

	c.loseDisks([]*devcluster.Node{n2, n3})
	require.Contains(t, begin(t, nil, "shard", "recover", c.addr()).succeeds(), "--old-machines-off", "n2 is on B")

	c.destroy()
	require.NoError(t, os.RemoveAll(memory(n2)))
	require.NoError(t, os.Rename(machineA, memory(n2)))
	require.NoError(t, os.RemoveAll(memory(n3)))
	c.loseDisks([]*devcluster.Node{n2, n3})
	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).fails("the lost disks of n2, n3")
	require.Zero(t, c.whereabouts().Shards[0].Generation)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
}

// A copy of the cluster is rehearsed on spare machines, and those later take the place of n2 and n3.
// They have seen as many runs of the lost disks as n1 has, but not the same ones.
func TestRecoveryOnMachinesThatRanACopyNeedsTheOperatorsWord(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	others := c.Nodes()[1:]
	c.collect(c.Node("n1"), parcel)
	c.destroy()
	for _, node := range c.Nodes() {
		require.NoError(t, errors.Join(os.Rename(node.Disk(), node.Dir+".real"), os.CopyFS(node.Dir, os.DirFS(node.Dir+".real")), os.RemoveAll(memory(node))))
	}
	c.restart(c.Nodes()...)
	c.destroy()
	for _, node := range c.Nodes() {
		require.NoError(t, errors.Join(node.Wipe(), os.Rename(node.Dir+".real", node.Dir), os.Rename(memory(node), memory(node)+"-spare")))
	}
	c.restart(c.Nodes()...)
	c.collect(c.Node("n1"), parcel)

	c.destroy()
	for _, node := range others {
		require.NoError(t, errors.Join(os.RemoveAll(memory(node)), os.Rename(memory(node)+"-spare", memory(node))))
	}
	c.loseDisks(others)
	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).fails("the lost disks of n2, n3")
}

func TestNodeRefusesAClientThatHasSeenARecoveryWhichItLacks(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	node := c.Node("n1")
	c.collect(node, parcel)
	const another = "AAAAAAAAAAE" // It stands for the id of a recovery, or of a cluster.
	ours := c.whereabouts().Lineage
	for path, served := range map[string]int{
		"/v1/record?key=" + parcel: http.StatusOK, "/v1/time": http.StatusOK, api.StreamPath: http.StatusSwitchingProtocols,
	} {
		for lineage, want := range map[string]int{
			ours: served, ours + another: http.StatusServiceUnavailable, another + another: served, "damaged": served,
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL()+path, nil)
			require.NoError(t, err)
			request.Header.Set(api.LineageHeader, lineage)
			if path == api.StreamPath {
				request.Header.Set("Connection", "Upgrade")
				request.Header.Set("Upgrade", api.StreamProtocol)
			}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, want, response.StatusCode, "%s with %s", path, lineage)
			require.Equal(t, want == served, response.Header.Get(api.LineageHeader) == ours)
		}
	}
}

// A client that a rehearsal has served would otherwise be refused by the real nodes until it restarts.
func TestDecisionForARehearsalLetsItsClientsBack(t *testing.T) {
	var rehearsed string
	c, putIn := rehearse(t, func(c cluster) {
		recoverFromN1(c)
		rehearsed = c.whereabouts().Lineage
	})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	status := func() int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n1.URL()+"/v1/time", nil)
		require.NoError(t, err)
		request.Header.Set(api.LineageHeader, rehearsed)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusServiceUnavailable, status())
	putIn(n2)
	require.NoError(t, n2.Restart())
	c.decide("rehearsal", n1, n3)
	require.Eventually(t, func() bool { return status() == http.StatusOK }, patience, 50*time.Millisecond)
}
