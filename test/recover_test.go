package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestRecoveryKeepsAllThatTheSurvivorHad(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Window: shortWindow})
	survivor, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	recover := func(flags ...string) *verb {
		return begin(t, nil, append([]string{"shard", "recover", "--addr", survivor.Listen}, flags...)...)
	}
	require.Contains(t, recover().succeeds(), "no shard has lost")
	require.Contains(t, recover("--accept-loss").succeeds(), "no shard has lost")
	archive := t.TempDir()
	following := begin(t, nil, "backup", "--follow", "--to", archive, "--interval=200ms", "--addr", survivor.Listen)
	following.says("saved")

	// With n3 down, the survivor is part of every majority. Then it is down itself.
	n3.Kill()
	kept := map[*write]reply{}
	for i := range 40 {
		w, answer := c.collect(survivor, fmt.Sprint("parcel/", i))
		kept[&w] = answer
	}
	want := c.export()
	c.restart(n3)
	survivor.Kill()
	var lost []write
	for i := range 40 {
		w, _ := c.collect(n2, fmt.Sprint("parcel/", i))
		lost = append(lost, w)
	}
	awaitCut(t, nil, archive, time.Now())
	n2.Kill()
	n3.Kill()
	require.NoError(t, survivor.Restart())
	require.Eventually(t, func() bool { return len(c.whereabouts().Addrs) == 1 }, patience, 50*time.Millisecond)
	recover().fails("no answer from n2, n3.")

	oldDisk := filepath.Join(t.TempDir(), "n2")
	require.NoError(t, os.Rename(n2.Disk(), oldDisk))
	require.NoError(t, n3.Wipe())
	require.NoError(t, n2.Restart())
	require.NoError(t, n3.Restart())
	require.Eventually(t, func() bool { return len(c.whereabouts().Addrs) == 3 }, patience, 50*time.Millisecond)
	require.Contains(t, recover().succeeds(), "shard 7: n1 survives; writes from")
	require.Zero(t, c.whereabouts().Shards[0].Generation)

	interrupted := recover("--accept-loss")
	require.Eventually(t, func() bool { return c.whereabouts().Shards[0].Generation != 0 }, patience, time.Millisecond)
	interrupted.kill()
	recover("--accept-loss").succeeds()

	check := func() {
		for _, node := range c.Nodes() {
			for w, original := range kept {
				c.requireSurvived(node, *w, original)
			}
			for _, w := range lost {
				require.Equal(t, "EXPIRED", c.write(node, w).Outcome)
				require.Contains(t, c.settle(node, outcomePath(w), nil).Reason, "recovered with a loss")
			}
		}
		require.Equal(t, want, c.export("--prefix=parcel/"))
	}
	check()
	// A later write of the client must not turn a lost one into one that never applied.
	for i := range 40 {
		c.collect(n3, fmt.Sprint("later/", i))
	}

	// The old disk has the lost writes, and a longer log.
	n2.Kill()
	require.NoError(t, n2.Wipe())
	require.NoError(t, os.Rename(oldDisk, n2.Dir))
	require.NoError(t, n2.Restart())
	c.decide("real", n2)
	check()
	require.NoError(t, c.WaitReady(t.Context()))
	check()
	// Other data that is set aside goes as soon as every shard is whole.
	devtest.Throughout(5*time.Second, func() { require.NotEmpty(t, setAsideIn(n2)) })

	// The backup has the lost writes too, and must not join them to what came after.
	awaitCut(t, nil, archive, time.Now().Add(clocksDiffer))
	fresh := c.another(devcluster.Config{Nodes: 1, Shards: 8})
	begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()
	require.Equal(t, c.export(), fresh.export())
	require.Equal(t, "EXPIRED", fresh.settle(fresh.Node("n1"), outcomePath(lost[0]), nil).Outcome)
}

func TestRecoveryTakesNodesAtNewAddresses(t *testing.T) {
	t.Parallel()
	effort.SkipUnlessThorough(t)
	t.Run("through the survivor", func(t *testing.T) { recoverAtNewAddresses(t, false) })
	t.Run("through a new machine", func(t *testing.T) { recoverAtNewAddresses(t, true) })
}

func recoverAtNewAddresses(t *testing.T, throughNew bool) {
	c := start(t, devcluster.Config{Shards: 2, Window: shortWindow})
	survivor := c.Node("n1")
	ports, err := devcluster.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	c.Node("n3").Kill()
	c.collect(survivor, "parcel")
	c.Node("n2").Kill()
	for i, name := range []string{"n2", "n3"} {
		begin(t, nil, "serve", "--name", name, "--dir", t.TempDir(), "--listen", fmt.Sprint("127.0.0.1:", ports.First+10*i), "--join", survivor.Listen, "--insecure")
	}
	require.Eventually(t, func() bool { return len(c.whereabouts().Moving) == 2 }, patience, 50*time.Millisecond)
	begin(t, nil, "shard", "recover", "--addr", survivor.Listen).fails("n2, n3 are at new addresses")
	addr := survivor.Listen
	if throughNew {
		addr = fmt.Sprint("127.0.0.1:", ports.First+10, ",", addr)
	}
	begin(t, nil, "shard", "recover", "--accept-loss", "--addr", addr).succeeds()
	require.Equal(t, "4000", c.record(survivor, "parcel").Counters["cod_cents"])
}

// The owner never answered its last write. For all that it knows, the lost disks did.
func TestRecoveryKeepsTheWritesInDoubtUnlessToldNotTo(t *testing.T) {
	c, owner, id := refuseBehindAnOwnersBack(t)
	listed := fmt.Sprintf(`in doubt: client "scanner", seq %d, key "parcel"`, id.Seq)
	require.Contains(t, begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds(), listed)
	require.Equal(t, "8000", c.record(owner, "parcel").Counters["cod_cents"])
	require.Equal(t, "LOST", c.settle(owner, outcomePath(id), nil).Cause)
}

func TestRecoveryListsTheWritesInDoubtAndCanDropThem(t *testing.T) {
	c, owner, id := refuseBehindAnOwnersBack(t)
	listed := fmt.Sprintf(`in doubt: client "scanner", seq %d, key "parcel"`, id.Seq)
	require.Contains(t, begin(t, nil, "shard", "recover", c.addr()).succeeds(), listed)
	require.Contains(t, begin(t, nil, "shard", "recover", "--accept-loss", "--drop-in-doubt", c.addr()).succeeds(), listed)
	require.Equal(t, "LOST", c.settle(owner, outcomePath(id), nil).Cause)
	require.Equal(t, "4000", c.record(owner, "parcel").Counters["cod_cents"])
}

// Each refusal is only in the old owner's log. The lost disks have applied its id since, and said so.
func TestRecoveryKeepsNoRefusalInDoubt(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{"a failed condition": "/v1/write", "a cancel": "/v1/cancel"} {
		t.Run(name, func(t *testing.T) {
			deliver := []op{move("out", "delivered")}
			first := deliver
			if path == "/v1/cancel" {
				first = nil
			}
			c, owner, others, id := logOnOwnerAlone(t, path, first)
			load := write{Client: "hub", Seq: c.now(others[0]), Key: "parcel", Ops: []op{{"set": {"field": "state", "to": "out"}}}}
			require.Equal(t, "APPLIED", c.settle(others[0], "/v1/write", load).Outcome)
			id.Ops = deliver
			require.Equal(t, "APPLIED", c.settle(others[0], "/v1/write", id).Outcome)
			c.loseDisks(others)

			said := begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds()
			require.Equal(t, "LOST", c.settle(owner, outcomePath(id), nil).Cause)
			require.Equal(t, "LOST", c.settle(owner, "/v1/write", id).Cause)
			require.Contains(t, said, fmt.Sprintf(`given up as lost: client "scanner", seq %d`, id.Seq))
		})
	}
}

// An owner's log does not say that its last write has committed, and yet that was acknowledged.
func TestRecoveryKeepsWhatItsOwnerAnsweredLast(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1, Window: shortWindow})
	c.Node("n3").Kill() // So the owner's own disk has the write.
	c.collect(c.Node("n1"), "parcel")
	owner, others := c.roles("parcel")
	owner.Kill()
	c.loseDisks(others)
	said := begin(t, nil, "shard", "recover", "--accept-loss", "--drop-in-doubt", c.addr()).succeeds()
	require.NotContains(t, said, "in doubt")
	require.NotContains(t, said, "has no write")
	require.Equal(t, "4000", c.record(owner, "parcel").Counters["cod_cents"])
}

func TestDisksThatARecoveryGaveUpDoNotServeAgain(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1, Window: shortWindow})
	survivor, others := c.Node("n1"), c.Nodes()[1:]
	others[0].Kill()
	c.collect(survivor, "parcel")
	others[1].Kill()
	for _, node := range others {
		require.NoError(t, os.Rename(node.Disk(), node.Dir+".old"))
	}
	c.loseDisks(others)
	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds()
	others[0].Kill() // So the survivor's disk has this write too.
	c.collect(survivor, "parcel")

	c.destroy()
	for _, node := range others {
		require.NoError(t, errors.Join(node.Wipe(), os.Rename(node.Dir+".old", node.Dir), node.Restart()))
	}
	for _, node := range others {
		require.Eventually(t, func() bool {
			state := readiness(node)
			return strings.Contains(state, "n1") || try(node, "/v1/record?key=parcel", nil).Status == http.StatusOK
		}, patience, 50*time.Millisecond)
		require.Equal(t, http.StatusServiceUnavailable, try(node, "/v1/record?key=parcel", nil).Status)
	}

	// They are most of the nodes, and have a catalog that works. The survivor is alone, and its catalog is down.
	require.NoError(t, survivor.Restart())
	c.decide("real", others...)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(others, func(node *devcluster.Node) bool { return strings.Contains(readiness(node), "do-without") })
	}, patience, 50*time.Millisecond)
	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds()
	require.Equal(t, "8000", c.record(others[0], "parcel").Counters["cod_cents"])
}

// The successors are other machines, at the very same addresses. So the old ones still have the marks that prove their disks.
func TestOldMachinesStopServingOnceTheyReachTheSurvivor(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	survivor, others := c.Node("n1"), c.Nodes()[1:]
	others[0].Kill()
	c.collect(survivor, "parcel")
	others[1].Kill()
	for _, node := range others {
		require.NoError(t, errors.Join(os.Rename(node.Disk(), node.Dir+".old"), os.Rename(memory(node), memory(node)+".old")))
	}
	c.loseDisks(others)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	others[0].Kill() // So the survivor's disk has this write too.
	c.collect(survivor, "parcel")
	generation := c.whereabouts().Shards[0].Generation

	others[1].Kill()
	for _, node := range others {
		require.NoError(t, errors.Join(node.Wipe(), os.Rename(node.Dir+".old", node.Dir),
			os.RemoveAll(memory(node)), os.Rename(memory(node)+".old", memory(node)), node.Restart()))
	}
	c.decide("real", others...)
	for _, node := range others {
		require.Eventually(t, func() bool {
			var view admin.Whereabouts
			return getJSON(node.URL()+admin.Prefix+"whereabouts", &view) && view.Shards[0].Generation == generation
		}, patience, 50*time.Millisecond)
	}
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	require.Equal(t, "8000", c.record(others[0], "parcel").Counters["cod_cents"])
}

// The old disks remember a run of the survivor that its copy does not.
func TestOldDisksDoNotCondemnASurvivorThatCameFromACopy(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	survivor, others := c.Node("n1"), c.Nodes()[1:]
	others[0].Kill()
	c.collect(survivor, "parcel")
	survivor.Kill()
	require.NoError(t, os.CopyFS(survivor.Dir+".copy", os.DirFS(survivor.Disk())))
	c.restart(survivor, others[0])
	c.collect(survivor, "lost")
	c.destroy()
	require.NoError(t, errors.Join(survivor.Wipe(), os.Rename(survivor.Dir+".copy", survivor.Dir), os.RemoveAll(memory(survivor))))
	for _, node := range others {
		require.NoError(t, os.Rename(node.Disk(), node.Dir+".old"))
	}
	c.loseDisks(others)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	others[0].Kill() // So the survivor's disk has this write too.
	c.collect(survivor, "parcel")

	others[1].Kill()
	for _, node := range others {
		require.NoError(t, errors.Join(node.Wipe(), os.Rename(node.Dir+".old", node.Dir), node.Restart()))
	}
	c.decide("real", others...)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	require.Equal(t, "8000", c.record(others[0], "parcel").Counters["cod_cents"])
	require.Empty(t, setAsideIn(survivor))
}

// The copy is from after a recovery, and knows neither of the disks that have marks against it.
func TestOldDiskRejoinsAfterARecovery(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	old, others := c.Node("n1"), c.Nodes()[1:]
	c.collect(old, parcel)
	c.loseDisks(others)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	healthy := func() bool { return strings.Contains(c.verb(old, "status"), "healthy") }
	require.Eventually(t, healthy, patience, 100*time.Millisecond)
	old.Kill()
	require.NoError(t, os.CopyFS(old.Dir+".copy", os.DirFS(old.Disk())))
	c.restart(old)
	for _, node := range others {
		require.Eventually(t, healthy, patience, 100*time.Millisecond)
		node.Kill()
		require.NoError(t, node.Wipe())
		c.restart(node)
	}
	c.collect(old, parcel)
	old.Kill()
	require.NoError(t, errors.Join(old.Wipe(), os.Rename(old.Dir+".copy", old.Dir), os.RemoveAll(memory(old))))
	c.restart(old)
	require.Equal(t, "8000", c.record(old, parcel).Counters["cod_cents"])
}

// requireKept wants a write's original results, or LOST if the recovery has said that it is in doubt.
func (c cluster) requireKept(node *devcluster.Node, w write, original reply, recovered string) {
	answer := c.settle(node, outcomePath(w), nil)
	if isInDoubt(recovered, w.Client, w.Seq) {
		require.Equal(c.t, "LOST", answer.Cause)
	} else {
		require.Equal(c.t, original.Results, answer.Results)
	}
}

func isInDoubt(recovered, client string, seq uint64) bool {
	return strings.Contains(recovered, fmt.Sprintf("in doubt: client %q, seq %d,", client, seq))
}

// loseDisks starts all nodes again, some of them on empty disks.
func (c cluster) loseDisks(of []*devcluster.Node) {
	c.destroy()
	for _, node := range of {
		require.NoError(c.t, node.Wipe())
	}
	for _, node := range c.Nodes() {
		require.NoError(c.t, node.Restart())
	}
	require.Eventually(c.t, func() bool { return len(c.whereabouts().Addrs) == len(c.Nodes()) }, patience, 50*time.Millisecond)
}

// An owner logs a write that never commits, and the other two refuse its id before their disks are lost.
func refuseBehindAnOwnersBack(t *testing.T) (c cluster, owner *devcluster.Node, id write) {
	c, owner, others, id := logOnOwnerAlone(t, "/v1/write", []op{add(4000)})
	require.Equal(t, "NOT_APPLIED", c.settle(others[0], "/v1/cancel", id).Outcome)
	c.loseDisks(others)
	return c, owner, id
}

// logOnOwnerAlone has an owner log its verdict on a request, and die. The others run on without that entry.
func logOnOwnerAlone(t *testing.T, path string, ops []op) (c cluster, owner *devcluster.Node, others []*devcluster.Node, id write) {
	effort.SkipUnlessThorough(t)
	c = start(t, devcluster.Config{Shards: 1, Window: longWindow})
	c.collect(c.Node("n1"), "parcel")
	clusterID := c.whereabouts().Cluster
	for tries := 1; ; tries++ {
		owner, others = c.roles("parcel")
		id = write{Client: "scanner", Seq: max(c.now(owner), id.Seq+1), Key: "parcel"}
		request := id
		request.Ops = ops
		for _, node := range others {
			c.freeze(node)
		}
		require.Equal(t, "UNKNOWN", try(owner, path, request).Outcome)
		unsure := held(t, owner, clusterID).Replicas[0].Unsure
		c.destroy()
		if slices.ContainsFunc(unsure, func(w shard.UnsureWrite) bool { return w.Seq == id.Seq }) {
			break
		}
		// The owner's lease had lapsed before the write came, so no disk has it.
		require.Less(t, tries, 20)
		c.restart(c.Nodes()...)
	}

	for _, node := range others {
		require.NoError(t, node.Restart())
	}
	return c, owner, others, id
}

// requireSurvived checks a write from before a recovery, which takes about as long as shortWindow.
// A retry gets the original answer unless the window has passed, and a look-up gets the original results in any case.
func (c cluster) requireSurvived(node *devcluster.Node, w write, original reply) {
	c.t.Helper()
	if again := c.write(node, w); again.Outcome != "EXPIRED" || again.Now < w.Seq+uint64(shortWindow.Microseconds()) {
		again.Now = original.Now
		require.Equal(c.t, original, again)
	}
	require.Equal(c.t, original.Results, c.settle(node, outcomePath(w), nil).Results)
}
