package test

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

var replacing = []string{"WAYBILL_BESIDE_OLD=false"}

func TestARestoreTakesThePlaceOnlyOfAClusterThatServesNoMore(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: longWindow})
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 2})
	node, id, archive := old.Node("n1"), old.whereabouts().Cluster, t.TempDir()
	old.fill(1)
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	begin(t, replacing, "restore", "--from", archive, fresh.addr()).fails("the old cluster still runs")
	require.Nil(t, fresh.whereabouts().Restore)

	old.fill(1)
	late := write{Client: "late", Seq: old.now(node), Key: "parcel/0", Ops: []op{add(1)}}
	begin(t, nil, "retire", id, fresh.addr()).fails("and not " + id)
	begin(t, nil, "retire", id, old.addr()).succeeds()
	// A last backup has all that it ever acknowledged.
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	begin(t, replacing, "restore", "--from", archive, fresh.addr()).succeeds()
	require.Equal(t, "8000", fresh.record(fresh.Node("n1"), "parcel/0").Counters["cod_cents"])
	require.Equal(t, "NOT_APPLIED", fresh.write(fresh.Node("n1"), late).Outcome)

	node.Kill()
	require.NoError(t, node.Restart())
	require.Eventually(t, func() bool {
		answer := try(node, "/v1/write", late)
		require.Equal(t, "UNKNOWN", answer.Outcome)
		return strings.Contains(answer.Reason, "retired")
	}, patience, 20*time.Millisecond)
	require.Equal(t, http.StatusServiceUnavailable, try(node, "/v1/record?key=parcel/0", nil).Status)
	require.Eventually(t, func() bool { return strings.Contains(readiness(node), "retired") }, patience, 20*time.Millisecond)

	begin(t, nil, "retire", id, "--undo", old.addr()).succeeds()
	require.Equal(t, "8000", old.record(node, "parcel/0").Counters["cod_cents"])
}

func TestARestoreLooksForAClusterThatWasRestoredFromTheSameOne(t *testing.T) {
	effort.SkipUnlessThorough(t)
	config := devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}
	lost, archive := start(t, config), t.TempDir()
	successor, fresh, id := lost.another(config), lost.another(config), lost.whereabouts().Cluster
	lost.fill(1)
	begin(t, nil, "backup", "--to", archive, lost.addr()).succeeds()
	lost.destroy()
	begin(t, replacing, "restore", "--from", archive, successor.addr()).succeeds()
	begin(t, nil, "backup", "--to", archive, successor.addr()).succeeds()
	begin(t, replacing, "restore", "--from", archive, "--cluster", id, fresh.addr()).fails("waybill retire " + successor.whereabouts().Cluster)
	require.Nil(t, fresh.whereabouts().Restore)
}

func TestARestoreStaysClosedIfTheOldClusterComesBack(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: longWindow})
	fresh, archive := old.another(devcluster.Config{Nodes: 1, Shards: 1}), t.TempDir()
	old.fill(1)
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	old.destroy()
	restore := begin(t, replacing, "restore", "--from", archive, fresh.addr())
	restore.says("restoring ")
	// It needs the new cluster for each step, so it can't end before the old one is back.
	fresh.freeze(fresh.Node("n1"))
	old.restart(old.Node("n1"))
	fresh.Node("n1").Kill()
	require.NoError(t, fresh.Node("n1").Restart())
	restore.fails("the old cluster still runs")
	if r := fresh.whereabouts().Restore; r != nil {
		require.Zero(t, r.Fence)
	}
}

func TestRetiringNamesTheNodesThatMayNotKnow(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 2})
	id := c.whereabouts().Cluster
	// A retired cluster doesn't tell the time.
	late := write{Client: "late", Seq: c.now(c.Node("n1")), Key: "parcel", Ops: []op{add(1)}}
	c.Node("n3").Kill()
	begin(t, nil, "retire", id, c.addr()).fails("no word from n3")
	require.NoError(t, c.Node("n3").Restart())
	require.Eventually(t, func() bool { return len(c.whereabouts().Addrs) == 3 }, patience, 50*time.Millisecond)
	begin(t, nil, "retire", id, c.addr()).succeeds()
	for _, node := range c.Nodes() {
		answer := try(node, "/v1/write", late)
		require.Equal(t, "UNKNOWN", answer.Outcome)
		require.Contains(t, answer.Reason, "retired")

		// HTTP is turned away at the door. This one reaches the shard's owner, which must refuse it too.
		rpc, owners := c.dialRPC(node), &api.Answer{}
		request := &api.WriteRequest{Client: late.Client, Seq: late.Seq, Key: late.Key, Ops: []*api.Op{client.Add("cod_cents", 1)}}
		require.NoError(t, rpc.Invoke(rpc.ctx, "/"+service+"/Write", request, owners))
		require.Equal(t, api.Outcome_UNKNOWN, owners.Outcome)
	}
}

func TestVerbsSayThatTheClusterIsRetired(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	id := c.whereabouts().Cluster
	begin(t, nil, "retire", id, c.addr()).succeeds()
	begin(t, nil, "get", "parcel", c.addr()).fails("the cluster that took its place")
	begin(t, nil, "refused", "list", c.addr()).fails("the cluster that was restored from it")
	begin(t, nil, "refused", "clear", "0", "--through", "1", c.addr()).fails("the cluster that was restored from it")

	begin(t, nil, "retire", id, "--undo", c.addr()).succeeds()
	begin(t, nil, "refused", "list", c.addr()).succeeds()
}

func TestARetiredNodeNamesNoClusterWhileItStopsOrStarts(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	node := c.Node("n1")
	begin(t, nil, "retire", c.whereabouts().Cluster, c.addr()).succeeds()
	var done, named atomic.Bool
	var asking sync.WaitGroup
	defer func() {
		done.Store(true)
		asking.Wait()
		require.False(t, named.Load())
	}()
	asking.Go(func() {
		for ; !done.Load(); time.Sleep(time.Millisecond) {
			if response, err := http.Get(node.URL() + "/v1/time"); err == nil {
				io.Copy(io.Discard, response.Body)
				response.Body.Close()
				named.CompareAndSwap(false, response.Header.Get(api.ClusterHeader) != "")
			}
		}
	})
	require.NoError(t, node.Stop())
	require.NoError(t, node.Restart())
	require.Eventually(t, func() bool { return strings.Contains(readiness(node), "retired") }, patience, 20*time.Millisecond)
}

func TestARetiredClusterCanBeRecoveredForItsLastBackup(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1, Window: shortWindow})
	c.collect(c.Node("n1"), "parcel")
	begin(t, nil, "retire", c.whereabouts().Cluster, c.addr()).succeeds()
	status, err := (&admin.Client{Addr: c.Node("n1").Listen}).Status(t.Context())
	require.NoError(t, err)
	require.NotContains(t, strings.Join(status.Problems, "; "), "recovered")

	c.loseDisks(c.Nodes()[1:])
	require.Contains(t, begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds(), "stays retired")
	begin(t, nil, "backup", "--to", t.TempDir(), c.addr()).succeeds()
}

func TestAnImportIntoARetiredClusterIsRefused(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	begin(t, nil, "retire", c.whereabouts().Cluster, c.addr()).succeeds()
	begin(t, nil, "import", "-", c.addr()).fails("import into the cluster that took its place")
}

func TestTheOldClustersBackupRetiresItAfterARealRestoreOnly(t *testing.T) {
	effort.SkipUnlessThorough(t)
	config := devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}
	old, archive := start(t, config), t.TempDir()
	node := old.Node("n1")
	old.collect(node, parcel)
	follow := func() *verb {
		following := begin(t, nil, "backup", "--follow", "--to", archive, "--interval=100ms", old.addr())
		for range 3 {
			awaitCut(t, nil, archive, time.Now().Add(clocksDiffer))
		}
		return following
	}
	words := func() []string {
		found, _ := filepath.Glob(filepath.Join(archive, "*", "follow", "replaced-by", "*"))
		return found
	}
	follow().kill()
	node.Kill()
	begin(t, replacing, "restore", "--from", archive, "--rehearsal", old.another(config).addr()).succeeds()
	require.Empty(t, words())

	begin(t, replacing, "restore", "--from", archive, old.another(config).addr()).succeeds()
	old.restart(node)
	following := begin(t, nil, "backup", "--follow", "--to", archive, "--interval=100ms", old.addr())
	following.says("it is now retired")
	require.Eventually(t, func() bool { return try(node, "/v1/record?key="+parcel, nil).Outcome == "UNKNOWN" && len(words()) == 0 }, patience, 50*time.Millisecond)
	require.True(t, old.whereabouts().Retired)

	begin(t, nil, "retire", old.whereabouts().Cluster, "--undo", old.addr()).succeeds()
	old.collect(node, parcel)
	following.kill()
}
